# D76: a pin never caught up after the cache was briefly full

**Found by.** An independent test of reading.

**Showed.** `status` said that the cache was full long after a neighbour's render had been archived.

**Cause.** A full cache was treated like a scope that can never fit.

**Fix.** It is tried again every 30 s, like any passing fault.

**Test.** `d76_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** Each try fetches up to 24 blocks that it may not keep.
