# D85: a stream got EIO when the uplink dropped during a store's restart

**Found by** an independent check of clients' records under faults.

**Showed.** A player began on cached frames with the store stopped. The uplink then went, and its first uncached frame failed at once.

**Cause.** A read waited only if its process had been streaming when the store's outage was noticed.

**Fix.** It also waits if that was so when the hub fell silent, later. The 30 s still count from the first fault.

**Test.** `d85_*` in `studio/outages.rs`, seen to fail without the fix.
