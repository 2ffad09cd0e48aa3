# W101: closed saves were missing from a live file's history

**Found by** an independent test of the write path.

**Showed.** Three programs in turn saved a new file that its maker had open. History listed only the last.

**Cause.** Each `fsync` was a checkpoint, and only the last handle's `close` made one a lasting version.

**Fix.** So does the `close` of the writer that made it.

**Test.** `growing::w101_*`, which failed before.
