# D52: the cache took a disk's last inode, and saves failed for good

**Found by.** An independent tester of the core promises.

**Seen.** On ext4 made with `-T largefile`, reading 1,100 small files left no inode, with 870 MB free. Every save over 256 KiB then got ENOSPC, also
after a restart, and `status` gave no reason.

**Cause.** The cache has a file for each block, and looked only at free bytes. So did the check for a full disk.

**Fix.** The cache leaves a tenth of the inodes free, up to 100,000, and shrinks when others take them. `status` calls a disk without inodes full.

**Test.** `full_machine::the_cache_leaves_inodes_*`.

**Limit.** Linux does not show a user's quota as free space, so `--cache` must be set below one. That was not run, for want of a kernel with quota formats.
