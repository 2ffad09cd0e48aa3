# V16: a replaced folder goes back in time offline

**Found by** an independent test of the core.

**Showed.** While a laptop is off, a colleague runs `mv delivery old; mv staging delivery`. It starts, lists the project and goes offline. It then reads what `staging` held when it last looked.

**Cause.** By reading, nothing refreshes a stale folder that takes another's path.

**Open.** No fix has been tried, and it has no test.
