# D112: a warmed cut fell to desks that could not see its media

**Found by** an independent test of the clients.

**Showed.** With the order's machine off, half of twelve reels stayed cold, though a desk that saw their media was on.

**Cause.** A desk told those behind it in line that it would do an order as soon as it could see the timeline.

**Fix.** One that cannot find all the media does its part, and leaves the order to the next in line too.

**Test.** `cuts::d112_*`, which failed without the fix.

**Cost.** If media is really missing and the order's machine is off, every desk carries the order out. That adds no uplink traffic.
