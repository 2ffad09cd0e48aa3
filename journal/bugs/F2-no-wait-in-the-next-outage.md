# F2: a close did not wait in a second outage

**Found by** an independent test of the connectors.

**Showed.** After an outage of over 30 s, a `close` in the next returned at once, uncommitted.

**Cause.** Only a waiting call ended an outage. A failed upload counted as one until another succeeded.

**Fix.** A task follows the link's state. A failed upload is no outage: if uploads fail for 30 s while the link is up, the call gives EIO and the save stays queued.

**Test.** `f2_each_outage_is_waited_out_afresh`. The EIO for failing uploads has no test.
