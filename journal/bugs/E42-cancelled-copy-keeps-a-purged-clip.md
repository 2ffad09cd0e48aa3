# E42: a copy that is cancelled after a purge leaves its source in the bucket

**Found by** an independent test of the fix for E40, which caused it.

**Showed.** The purge spared a whole clip for an open copy, and said so. Once that was cancelled, no round deleted the clip.

**Cause.** By reading: its blocks are then orphans, which stay for seven days, or until the next purge.

**Fix.** None tried.

**Test.** None.
