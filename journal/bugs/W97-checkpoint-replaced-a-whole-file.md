# W97: a checkpoint replaced a whole file

**Found by** an independent test of the write path.

**Showed.** In a live folder, a file was renamed over another before its `close`. A part became the version, and stayed so after a crash.

**Cause.** The rename saved the source's last content, which was a checkpoint that no program had asked for.

**Fix.** A recording with unsaved changes that replaces a file is treated as an unsaved new file. It makes no more checkpoints.

**Test.** `growing::w97_*`, which failed before.

**Cost.** Its followers stop at the rename, and its last checkpoint goes to the trash.
