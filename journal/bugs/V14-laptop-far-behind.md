# V14: a laptop far behind the feed gets EIO

**Found by** an independent test of the core.

**Showed.** 60,000 changes behind at 1 Mbit/s, a listing fails after 30 s, and a pin is ready with an old version.

**Cause.** The hub replays its news before it obeys an order, and only pages counted as progress.

**Fix.** Changes count too, and so does a long message that is still arriving. The hub says when its changes will take several messages, and until they are in, `status` calls no pin ready.

**Test.** `v14_*` in `studio/absences.rs`, seen to fail without the fix.

**Left.** The listing still waits for the news before it.
