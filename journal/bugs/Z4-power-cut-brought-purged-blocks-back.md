# Z4: a power cut brought a purged project's blocks back

**Found by** a tester, with a folder bucket on btrfs. The purge had reported all erased.

**Cause.** A deletion synced no folder.

**Fix.** Each folder that a batch has touched is synced before the batch is answered (`Folder::delete_all`).

**Test.** `purging::verifying::z4_*`, on btrfs.

**Cost.** Up to 256 syncs for a batch of 1,000 blocks. Names are sorted, so a large round makes far fewer.
