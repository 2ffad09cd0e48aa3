# T90: the console does not show that a warmed cut lacks media

**Found by** an independent test of the clients.

**Showed.** A cut with missing media, warmed from the console, looks like a finished one. A file that is no timeline shows only as stalled.

**Cause.** The error stays on the desks that carry the order out, and only their `status` shows it.

**Fix.** Each desk reports the orders that it failed to meet, for any reason, and Warming names that desk. The reason stays there, since it can name files of other projects.

**Test.** `console::stalls::t90_*`.

**Cost.** An id in a desk's report for each such order, up to 1,024.
