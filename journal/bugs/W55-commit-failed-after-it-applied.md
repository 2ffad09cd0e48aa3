# W55: SQLite reported a failed commit that had applied

**How it showed.** A colleague renames a database during a transaction. `COMMIT` gives "disk I/O error", and the row is there.

**Found by.** An independent tester of the fixes.

**Cause.** SQLite weakens its lock after the commit point. Every request was checked for an outdated handle, and the draft was no longer at the file's name.

**Fix.** A handle that holds a lock is never told ESTALE for one that needs no more than the workstation has.

**Test.** `databases::w55_*`, which fails without the fix.

**As designed.** The connection's next transaction gets ESTALE before it has done anything, and it must open the database at its new name.
