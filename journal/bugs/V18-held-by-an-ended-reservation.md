# V18: `sync` failed for a reservation that had ended

**Found by** `l3_an_offline_save_is_held_and_then_judged_by_its_base`, once, on a busy machine.

**Showed.** After a colleague's `release`, `sync` said that a save was held by that reservation.

**Cause.** The hub's answer that a save is held can be overtaken by the feed's news of the release. The save then counted as held until its next try.

**Fix.** Such an answer counts as none, and the save is sent again.

**Test.** `v18_*` in the drive's `rules/reservations.rs`, seen to fail without the fix.
