# W104: old versions of a WAL database do not open (open)

**Found by** an independent test that followed a studio's week.

**Showed.** A `SELECT` on a version's path, or in a snapshot, fails. A copy of it opens, and is whole.

**Cause.** SQLite must create `-wal` and `-shm` beside it, and those folders take no files.

**Open.** No fix has been tried. Those folders would need files that stay on the workstation.

**Test.** `databases::known_bug_w104_*`.
