# W56: a lock was not taken again after the hub had lost it

**How it showed.** The hub is restored to before Ann's grant. She is told, her program runs on, and Bob's `flock -n` succeeds.

**Found by.** An independent tester of the promises.

**Cause.** A lease that a renewal did not find was dropped for good.

**Fix.** It is asked for again, like one that was taken offline. The user is still told, and its holder no longer counts as taking a turn, since a colleague may have had one.

**Test.** `locks::w56_*`, which fails without the fix.

**Limit.** Until release 2, a colleague could take the lock in the five seconds before the next renewal.

## In release 2

**Found by** an independent test of release 1. A rebuilt hub withheld every lock for 20 seconds, the holder's too. She took
that for a refusal and stopped asking, so whoever asked first afterwards won.

**Fix.** A request for a lost lease says so (`Submission::reclaims_lock`), and is the only kind that such a hub grants. If it
cannot grant one, perhaps because of a lease from the past, it holds it. The holder then asks twice a second.

**Test.** `locks::w56_a_holder_asks_*`, which failed without the fix. It covers the workstation's half. `witness::w56_*` covers the hub's.

**Left.** A holder that stays away for those 20 seconds loses its lock, as in any outage of its own. A lock that was taken
offline is no reclaim. Release 1's workstations do not mark their requests.
