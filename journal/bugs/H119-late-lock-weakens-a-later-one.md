# H119: a late request turned an exclusive lock into a shared one

**Found by** an independent test of the hub.

**Showed.** After a short cut of the uplink, colleagues got shared locks beside an exclusive one.

**Cause.** An abandoned request was delivered late, and replaced its machine's lease.

**Fix.** A request is refused if its machine's lease is from a later one.

**Test.** `h119_a_late_request_does_not_weaken_the_lock_that_followed_it`.

**Left.** A late request with no later lease in its way is still granted: a lock for 20 s, and a reservation until it is released.
