# D68: a latecomer sometimes pulls blocks again

**How it showed.** `r9_latecomers_pull_nothing_though_every_cache_is_smaller_than_the_sequence` fails in 2 runs of 36, six at a time on a busy machine, since repair went by a working set.

**Tried.** Background copies can fill a cache, so that its own next read evicts the oldest, which may be the office's last. With copies leaving the reads' eighth free, 1 run of 80 still failed.
That is no proof of a gain, so it was not kept. A keeper's own pulls can fill that room too.

**Open.** Nothing is lost. The test is unchanged.

`a_visiting_laptop_leaves_its_home_uplink_alone_*` also failed once under load, with 1.9 MB over an uplink that may carry 1.7, and then passed 12 runs.
Padding for a store's extra connection is a guess, and is not traced.
