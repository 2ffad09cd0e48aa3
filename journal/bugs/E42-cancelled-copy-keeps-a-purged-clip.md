# E42: a copy that is cancelled after a purge leaves its source in the bucket

**Found by** an independent test of the fix for E40, which caused it.

**Showed.** The purge spared a whole clip for an open copy, and said so. Once that was cancelled, no round deleted the clip.

**Cause.** Its blocks were then orphans, which stay for seven days, and until a round lists their part of the bucket.

**Fix.** If a purge's round leaves blocks that a workstation holds, the next round is a purge's too. Ordering the purge again runs one, and reports what is still held.

**Test.** `e42_*`.

**Cost.** Each round lists the whole bucket for as long as such blocks are held.
