# E41: a copy from a file that stayed open through its purge has no blocks

**Found by** an independent test of the fix for E40.

**Showed.** `copy_file_range` into a live project and `fsync` both succeeded. The copy could not be read, and `sync` failed.

**Cause.** By reading: a deleted file has no project, so the workstation borrows the root, which the hub grants once the purge is done.

**Fix.** None tried. With no known project, it should ask the hub about the version, or copy the bytes.

**Test.** None.
