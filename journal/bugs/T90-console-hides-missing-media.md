# T90: the console does not show that a warmed cut lacks media

**Found by** an independent test of the clients.

**Showed.** A cut with missing media, warmed from the console, looks like a finished one. A file that is no timeline shows only as stalled.

**Cause.** The error stays on the desks that carry the order out, and only their `status` shows it.

**Fix.** None tried. Desks would have to report an order's outcome to the hub.

**Test.** None.
