# H16: old notices buried the warning of lost history

**Showed as** every notice that a user ever had being announced again after a restore.

**Cause.** Notices' numbers go back with the hub, so the workstation asked for all of them, and took each for new.

**Fix.** It still asks for all, and announces only those later than the last that it had heard. A change that returns in order counts at its old time, so the notices that it repeats are skipped too.

**Test.** `restored::h16_*`.

**Left.** A workstation that has had no notice since the upgrade has no such time, and announces the old ones once.

**Costs.** None.
