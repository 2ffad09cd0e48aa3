# D72: the copies of a deleted cache went on counting

**Seen.** An independent test of the office's copies deleted three caches under running mounts, 30 s apart. Warmed blocks were left with no copy, and one run lost a committed save.

**Cause.** The cache gave up only the copy that it had been asked for. The scrub found the rest, in a day.

**Fix.** One copy that is missing, and not merely damaged, has all the others looked for (`cache/src/stocktaking.rs`). An idle cache looks for eight at random each second.
That one rule covers a deleted cache, a deleted slab and an unplugged disk.

**Test.** `d72_*` in `cache`. It calls the new code, so it cannot run without the fix.

**Cost.** Eight `stat`s and reads of an index row each second. One lost slab among 500 takes about a minute to notice.
