# D118: with full caches, a fresh save was in no cache of its office

**Found by** [chaos](../cut-office.md), and repeated by an independent test of release 1.

**Showed.** A desk saved 30 frames, and the hub and the store went at once. Up to ten gave EIO to their own author.

**Cause.** The author's copy was a spare. A full cache keeps an eighth of itself for those, so the next frames evicted it.

**Fix.** A block that goes to the store is cached in the lowest class that has over a quarter of the cache to itself (`Cache::class_of_fresh_save`). Its keeper grades it again later.

**Rejected.** Making every such copy a first one would leave most first copies on the desks that render, even in an office with room. Keeping the staged bytes would hold the disk that the next saves are waiting for.

**Test.** `d118_*` in the cache's inventory. It tests the choice of class, and only the tester's script covers the whole.

**Cost.** In a full cache a large render pushes out the office's older copies, and not only spares.

## It failed again

**Showed.** The script failed once on a busy machine. It did not repeat in six runs, but the cache's own test showed a cause: a class lasts for only a quarter of the cache, the script saves nearly a third, and later reads evict the saves as well.

**Fix.** The cache remembers its machine's saves of the last five minutes, up to half its size. When one is next to go, it becomes a first copy instead. So that costs nothing in a cache with room.

**Test.** `d118_a_full_cache_*` in the cache's tests, which failed before.
