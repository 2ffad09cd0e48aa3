# W104: old versions of a WAL database did not open

**Found by** an independent test that followed a studio's week.

**Showed.** A `SELECT` on a version's path, or in a snapshot, failed. A copy of it opened, and was whole.

**Cause.** SQLite must find or create `-wal` and `-shm` beside it, and those folders take no files.

**Fix.** A process that has such a file open as SQLite does is shown empty, read-only ones. SQLite then keeps its index in memory.

**Test.** `databases::w104_*`, turned round from the test that showed the bug.
