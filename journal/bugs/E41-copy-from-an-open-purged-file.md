# E41: a copy from a file that stayed open through its purge has no blocks

**Found by** an independent test of the fix for E40.

**Showed.** `copy_file_range` into a live project and `fsync` both succeeded. The copy could not be read, and `sync` failed.

**Cause.** A deleted file has no project, so the workstation borrowed the root, which the hub grants once the purge is done.

**Fix.** A file with no known project is never copied by reference. The program copies its bytes, or gets EIO.

**Test.** `e41_*`.

**Cost.** A copy from a deleted file that is still open fetches it.
