# D77: a pin of a conflict's side was ready with the other content

**Found by.** An independent test of reading.

**Showed.** A file and its side were pinned in turn. Only the first read offline.

**Cause.** A side has its file's id, which is the key of a pin or an order.

**Fix.** A file's scope takes the file and all its sides, whichever was named. A side is refused as a cut.

**Test.** `d77_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** A pin of a conflicted file takes room for every side.
