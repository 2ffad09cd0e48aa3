# T48: a queued clip from a large reel stopped a whole pin

**Found by.** An independent tester of the fix for T38, which caused it.

**Seen.** A queued save took 8 MiB from a file that was larger than the cache. The pin of its folder was then "larger than this machine's cache",
and fetched nothing more until the save committed.

**Cause.** A scope kept the whole of every file from which a queued save took bytes.

**Fix.** It keeps only the blocks under those bytes, and the indexes that lead to them.

**Test.** `warming::a_pin_keeps_only_what_*`, which was seen to fail.
