# Z1: after a power cut, a new file had another file's bytes

**Found by** a tester, on btrfs.

**Showed.** A file that was open at the cut was committed with 9,000 bytes of a closed project's file.

**Cause.** A finished spool was emptied without a sync, and renamed for the next draft. A sync of the folder made the name durable before the emptying. ext4 and XFS order the two in their journals.

**Fix.** A thread syncs each emptied spool, and only then is it a spare (`staging/src/spares.rs`).

**Test.** `z1_*` there.

**Cost.** One sync for each small draft that reached the disk, off its program's path.
