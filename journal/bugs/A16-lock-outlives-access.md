# A16: a lock outlived its holder's access

**Seen.** A user whose access had been withdrawn kept an exclusive lock for as long as their program ran.

**Cause.** The hub checked rights when it granted a lease, and not when it renewed one.

**Fix.** A renewal needs the right that the grant did. Without it the lease ends at once, waiters are woken, and its holder is told.

**Test.** `locks::releases::l9_a_lock_ends_when_its_holder_may_no_longer_have_it`, for no access and for a viewer's.

**Cost.** None. The lock can last until the next renewal, 5 seconds later at most.
