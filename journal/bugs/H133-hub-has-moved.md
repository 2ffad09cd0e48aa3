# H133: a laptop cannot be told where the hub has moved

**Found by** an independent test of the operator's tools.

**Showed.** It was off while the lone replica moved, and stays offline.

**Cause.** It knows only the old address, and `join` refuses a new token.

**Open.** No fix has been tried, and it has no test.
