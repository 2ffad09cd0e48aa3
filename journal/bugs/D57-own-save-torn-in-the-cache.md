# D57: after a power cut, a laptop that started offline could not read its own save

**Found by.** An independent tester of the core promises.

**Seen.** EIO until it was online again, in two cases. Nothing was lost.

- A file was read, and then appended to offline. The power went within 30 s of the read.
- A file in a pinned folder was saved, and the power went just after it had committed.

**Cause.** Cached copies are not synced. An edit only refers to its file's blocks. A commit drops the staged bytes, and a pin syncs the copies only at its next review.

**Fix.** When a workstation goes offline, it syncs the copies that it has used in the last minute. And while anything is queued in a pinned or reserved scope,
a save's own copies are synced before it commits.

**Not chosen.** Having `fsync` wait for the blocks that an edit refers to. They may be 200 GB, and need not be on this machine at all.

**Test.** `warming::a_pinned_save_reads_offline_*` and `warming::an_offline_edit_*`, which were seen to fail.

**Cost.** Such a save takes one more sync for each block before it commits. `close` does not wait for it.

**Limit.** If power and network go within seconds of each other, an unpinned file that was just read may be unreadable offline, with any edit of it.
So may one that was just read from a peer while offline. The edit is sent once the machine is online.
