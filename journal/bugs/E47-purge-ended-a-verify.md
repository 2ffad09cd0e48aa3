# E47: a purge ended a running `admin verify`, which could never resume

**Found by** an independent test of the operator's tools.

**Showed.** It failed with "it does not exist", and hid the damage that it had found. So did each `--resume`.

**Cause.** Its bookmark named files that the purge had erased.

**Fix.** A file that has gone is passed over. A version with missing blocks counts only if the hub still keeps it afterwards.

**Test.** `purging::verifying::e47_*`, which failed before.
