# W106: a later log is not applied to a plain copy of its database

**Found by** an independent test of the fix for W91.

**Showed.** After `cp` of a database within the drive, its own later `-wal` went to the trash, with a notice, and its rows were missing.

**Cause.** The copy is marked as whole, and has the time of the copy, so every log looks older.

**Fix.** A copy carries the time at which its database was last written (`Purpose::DatabaseCopy`), and a log's time is compared with that.
A log that was copied without its time is judged by its bytes (`programs/src/sqlite/fit.rs`). It is applied if its header's counter follows the database's, it has every row of the pages that it replaces, and none of those shows a deletion.

**Test.** `databases::outdated::w106_*`. The two that apply a log failed before.

**Cost.** A new value in the hub's rows and in the queue. The first connection reads a copied journal up to three times more.

**Left.** A later log that has lost its time, and changes or deletes rows, or uses pages that have lost some, still goes to the trash with a notice (`known_bug_w106_*`). Where the database has one value and the log another,
nothing in either says which came first. A `VACUUM` hides a deletion, so an old log without its time or a header page can then bring back the rows that it had added.
