# W106: a later log is not applied to a plain copy of its database

**Found by** an independent test of the fix for W91.

**Showed.** After `cp` of a database within the drive, its own later `-wal` went to the trash, with a notice, and its rows were missing.

**Cause.** The copy is marked as whole, and has the time of the copy, so every log looks older.

**Fix.** A copy carries the time at which its database was last written (`Purpose::DatabaseCopy`), and a log's time is compared with that.
A copy of a log within the drive carries that log's time in the same way (`Purpose::JournalCopy`).

**Test.** `databases::outdated::w106_*`. The two that apply a log failed before.

**Cost.** New values in the hub's rows and in the queue.

**Tried, and undone.** Applying a log without a time if it only added rows, and the database's pages showed no deletion. A `VACUUM` hides one, and an independent test had an old log bring deleted rows back, untold.

**Left.** A later log that comes onto the drive without its time goes to the trash, with a notice (`known_bug_w106_*`). Where the database has one page and the log another, nothing in either says which came first.
