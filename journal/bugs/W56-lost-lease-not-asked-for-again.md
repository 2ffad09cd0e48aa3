# W56: a lock was not taken again after the hub had lost it

**How it showed.** The hub is restored to before Ann's grant. She is told, her program runs on, and Bob's `flock -n` succeeds.

**Found by.** An independent tester of the promises.

**Cause.** A lease that a renewal did not find was dropped for good.

**Fix.** It is asked for again, like one that was taken offline. The user is still told, and its holder no longer counts as taking a turn, since a colleague may have had one.

**Test.** `locks::w56_*`, which fails without the fix.

**Limit.** A colleague can take the lock in the five seconds before the next renewal.
