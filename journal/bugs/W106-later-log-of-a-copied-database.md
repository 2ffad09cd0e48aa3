# W106: a later log is not applied to a plain copy of its database

**Found by** an independent test of the fix for W91.

**Showed.** After `cp` of a database within the drive, its own later `-wal` went to the trash, with a notice, and its rows were missing.

**Cause.** The copy is marked as whole, and has the time of the copy, so every log looks older.

**Fix.** A copy carries the time at which its database was last written (`Purpose::DatabaseCopy`), and a log's time is compared with that.
A copy of a log within the drive carries that log's time in the same way (`Purpose::JournalCopy`).

**Test.** `databases::outdated::w106_*`. The two that apply a log failed before.

**Cost.** New values in the hub's rows and in the queue.

**Tried, and undone.** Applying a log without a time if it only added rows, and the database's pages showed no deletion. A `VACUUM` hides one, and an independent test had an old log bring deleted rows back, untold.

## The rule that replaced all of this

A later log that came without its time still went to the trash. Each guess had a next counter-example: by the headers ([W91](W91-old-journal-rolled-a-database-back.md)), by times (W109) and by rows. Where the database has one page and the log another, nothing in either says which came first.

**Rule.** A journal that no connection here wrote is applied only to a database at version 1 that connections did not save. Otherwise the first connection queues the database with the journal applied, as `SaveKind::Journalled`, and the hub always makes that a side.
If applying it would change nothing, the journal just goes to the trash.

**The version from before.** A first draft of the rule left the present version current. But a database that was copied in mid-transaction is malformed without its journal. So unless connections saved the present version, the hub makes it a side too,
and brings back the last one with content (`ledger/src/apply/journalled.rs`). Until then the workstation refuses connections to it. The test is for the number 1, as retention can leave any file with one version.

**Deleted.** The comparison of headers, the times of journals and of copies, and the purposes that carried them, which are now only read.

**Test.** `databases::foreign`. The `w106_*` tests that expect a conflict failed before. The ledger's `journalled` has the hub's cases.

**Cost.** One resolve after copying a live pair over a database, or over a placeholder. A journal that its database's header rules out is no longer caught at version 1, where a local disk applies it too (`limit_w91_*`).
