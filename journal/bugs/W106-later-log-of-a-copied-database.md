# W106: a later log is not applied to a plain copy of its database

**Found by** an independent test of the fix for W91.

**Showed.** After `cp` of a database within the drive, its own later `-wal` went to the trash, with a notice, and its rows were missing.

**Cause.** The copy is marked as whole, and has the time of the copy, so every log looks older.

**Fix.** None. Dropping the mark from copies brings back W91, which rolls committed rows back untold. The copy would have to carry the time of its last commit.

**Test.** `databases::outdated::known_bug_w106_*`.
