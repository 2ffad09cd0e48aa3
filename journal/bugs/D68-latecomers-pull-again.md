# D68: a latecomer sometimes pulls blocks again

**How it showed.** `r9_latecomers_pull_nothing_though_every_cache_is_smaller_than_the_sequence` fails in 2 runs of 36, six at a time on a busy machine, since repair went by a working set.

**Cause.** Logging each pull, order and eviction caught 1 run of 120. One keeper of six had 46 of the sequence's 193 blocks, where the mean is 32. That was over its share
of the office's room, so it regraded its two oldest as spares, and its own reading evicted them 3 and 17 ms later. No cache had evicted a copy that the office counted on.

**Wrong guesses.** That background copies had filled the reads' eighth: leaving it free, 1 run of 80 still failed. Then that a full cache evicts its oldest counted copy, which is the one with
no second. That fault is real, and the simulator met it (`office` 1156), but it was not in the trace.

**Fix.** A keeper's first copies may exceed its share by two standard deviations of its sample. And a first copy has a class of its own, which outlasts every second and third.

**A second cause** showed once in 800 more runs. A reader passed over a slow keeper, pulled in its place, and kept the office's only copy as a spare. Whoever pulls a block now has its first copy. 400 runs then passed.

**Left so.** Once in those 800, with a load of 110 on 32 cores, peers were silent for half a second, and the reader pulled as it should. One of 200 earlier runs failed with no log.

**Tests.** `a_block_that_is_pulled_in_its_keepers_place_*`, `a_small_keeper_that_has_more_than_its_share_*` and `first_copies_outlast_*`. The test is unchanged.

`a_visiting_laptop_leaves_its_home_uplink_alone_*` also failed once under load, with 1.9 MB over an uplink that may carry 1.7, and then passed 12 runs.
Padding for a store's extra connection is a guess, and is not traced.
