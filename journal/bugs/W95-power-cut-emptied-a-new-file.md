# W95: a power cut emptied a large new file

**Found by** an independent test of the write path.

**Showed.** All 280 MiB of an open file had reached the disk, and the next start deleted them.

**Cause.** Its change log had a name and no content, which recovery took for no draft at all.

**Fix.** With no whole first frame, recovery falls back on the first spool, as it does with no log.

**Test.** `w95_*` in staging's tests, which failed before.

**Left.** Later spools that no log names are not recovered. Nothing in them had been confirmed.
