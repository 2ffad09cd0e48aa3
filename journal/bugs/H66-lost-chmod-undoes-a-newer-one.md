# H66: after a restore, a lost change of mode undid a newer one

**Found by.** A lead from an earlier check of restores. This is the one way that reproduced it; 3,000 seeded stories with no new work showed no other.

**Seen.** Ann's `chmod 777` was lost. Bob then made the file private. Ann came back, and it was open to all again. Only she was told.

**Cause.** For attributes the last writer wins, and that was whoever reached the hub last.

**Fix.** Once it has lost history, the hub notes when each mode and extended attribute was set. A change that is sent again leaves alone those that were set after its first time.

**Test.** `restored_faults::retimed::h66_*`, which was seen to fail.

**Limit.** It covers changes of attributes, not a save that brings another mode along. Nor does it protect a new change that was sent twice, which the lost history may have had (`known_bug_h66_*`, one for each).

**Cost.** After a restore, a row for each attribute that is set.
