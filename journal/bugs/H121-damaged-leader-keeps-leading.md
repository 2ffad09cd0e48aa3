# H121: a damaged leader kept leading

**Found by** an independent test of the hub.

**Showed.** It made no backup, and sent its state to its replacement again and again.

**Cause.** Damage that an export met was only that export's error.

**Fix.** The replica stops, as it does when a merge meets damage. If the others are no majority, it only hands the lead over.

**Test.** `h121_a_leader_whose_export_meets_damage_stops`.
