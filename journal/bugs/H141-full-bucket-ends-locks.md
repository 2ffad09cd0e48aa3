# H141: a nearly full bucket stopped all locks, and gave held ones a second holder

**Found by** an independent test of the operator's tools.

**Showed.** While changes were held for room, no lock was granted, held locks lapsed after 20 seconds, and `admin status` showed a healthy hub.

**Cause.** The fix for E16 let only changes that lead to room into the log, and locks and their renewals were not among them.

**Fix.** Leases always pass, as they do when the bucket is away. The status names the shortage.

**Test.** `purging::full::h141_*`, which failed without the fix.

**Cost.** Locks use up the bucket's reserve too.
