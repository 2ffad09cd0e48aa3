# D11: one peer with a stuck disk hung its office's reads

**Seen.** A keeper's cache disk stopped answering. Every colleague's read hung, with the store well.

**Cause.** A search waited for its own disk without limit, and a keeper that answers probes is waited for.

**Fix.** Calls on the cache go through lanes (`swarm/src/lane.rs`), which bound their threads and say when a call is late. A
late read is raced against the office and the store, and a peer is told to look elsewhere. Giving up on the disk outright
would fail cached reads offline, so it gets 30 s when nobody else has the block.

**Test.** `stores::lost_blocks::r7_a_keeper_whose_disk_hangs_*`.

**Cost.** A disk that takes over a second for one read may cause a second copy to be fetched.

**Later.** A late read for a peer was thrown away. So a disk that always took over a second never gave a block, and one that
the store had lost could not be read. The block now stays in memory, and the next request is met from there. Test:
`a_block_that_the_store_has_lost_is_read_from_a_holder_whose_disk_is_slow` in `swarm`.
