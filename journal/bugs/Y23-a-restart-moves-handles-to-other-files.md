# Y23: a restart moves handles, locks and folders to other files

An independent test of release 1 found it.

**How it showed.** A rotated log's lock went to the new log. A lock or a locked edit was dropped if a colleague had moved its file. Merged or moved working folders, and files bound into containers, gave ESTALE for good.
Inode numbers changed, and a followed recording ended early.

**Cause.** The record named files by nodes, whose bindings ended with the process. Idle inodes relied on the kernel's looking their paths up again.

**Fix.** Bindings, merges and followed runs are [handed over](../handover.md), and no handle is dropped or moved. An inode goes on under its number if its version is still current.

**Test.** `restarting::handover::y23_*`, and `takeover::y25_*` for a descriptor with no path.

**Left.** A bound file that was open to write at a crash stays stale.
