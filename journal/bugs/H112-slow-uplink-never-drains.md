# H112: an office behind a slow uplink never drained

**Found by** an independent test of the hub.

**Showed.** After an outage, 15 of 16 queues stayed full, while the uplink carried the same batches again and again.

**Cause.** A request ended after 30 s although its bytes were moving, and was sent again whole.

**Fix.** The 30 s count from when the connection last carried a long message, in either direction. Bytes that a slow proxy takes count too.

**Test.** `h112_a_batch_that_is_slow_to_cross_is_answered`.

**Cost.** A stuck request is noticed later while other long messages are crossing.
