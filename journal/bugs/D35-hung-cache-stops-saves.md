# D35: a cache that hung stopped its workstation's saves

**Seen.** With the cache's disk hung and the queue's well, a small save took ten seconds to commit. Closing a file of 40 MiB never returned.

**Cause.** The fix of D11 let the cache have 84 blocking threads, and the runtime had 64 for everything. Pins and
the shrinking of the cache took more, with no bound. A save also waited for its author's own copy of each block.

**Fix.** Every call on the cache goes through a bounded lane, and the runtime has those threads on top of its own. A save stops
waiting for the cache once that has made no progress for two seconds.

**Test.** `stores::lost_blocks::a_workstation_whose_cache_hangs_*`. Chaos hangs caches, but its saves were too small to show this.

**Cost.** Up to 84 more threads, while they are in use. `pin` fails after about a minute on a hung cache.
