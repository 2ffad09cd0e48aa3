# F8: a node on a follower missed confirmed frames

**Found by** an independent test of the hub.

**Showed.** With `--wait-for-hub all`, 5 to 26% of opens gave ENOENT through a slow follower.

**Cause.** The follower keeps only the leader's latest bookmark. A later one, not yet applied, displaced the one that came with the read index.

**Fix.** Once it has applied that far, the follower shows the bookmark that came with the index.

**Test.** `f8_a_node_that_reaches_only_a_slow_follower_misses_no_frame`, which missed 9 of 300 without the fix.
