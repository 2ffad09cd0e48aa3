# V14: a laptop far behind the feed gets EIO

**Found by** an independent test of the core.

**Showed.** 60,000 changes behind at 1 Mbit/s, a listing fails after 30 s, and a pin is ready with an old version.

**Cause.** By reading, the hub replays its news before it obeys an order, and only pages count as progress.

**Open.** No fix has been tried, and it has no test.
