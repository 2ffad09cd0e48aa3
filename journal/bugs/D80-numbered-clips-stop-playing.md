# D80: a pinned cut of numbered clips stopped playing when the network dropped

**Found by.** An independent test of reading.

**Showed.** 57 of 80 opens gave EIO, though every byte that was asked for was here.

**Cause.** Numbered clips counted as frames of a broken-off sequence, each of which must be whole to open.

**Fix.** That rule applies only to frames, as read-ahead tells them.

**Test.** `d80_*` in `studio/readiness.rs`, seen to fail without the fix.
