# D89: some blocks never got three copies

**Found by** an independent test of scale.

**Showed.** `lab bench churn --machines 60 --working-set 256MiB --cache 64MiB` gave up in its set-up, with 15 blocks short.

**Cause.** There were two. A keeper that had more than its share of the blocks by chance gave up third copies. And every eviction was taken to mean that the office was full,
though an author whose unarchived blocks fill its own cache evicts all that it keeps for the office.

**Fix.** A keeper gives every block three copies while all that it has is within three deviations of its share. A cache that evicts an office's copy while it holds no more than its share of those reports a loss, which is repaired.

**Tried, and undone.** Letting the keeper judge which evictions to repair. It knows its office's room only by a few blocks, and the simulator's full offices made too many copies.

**Test.** `d89_*` in `placement/working_set.rs` and `swarm/src/tests/warming.rs`, seen to fail without the fix. That benchmark now passes. It has not been run with 1,000 machines.

**Cost.** A large pin or save on one machine moves its copies to others over the LAN.
