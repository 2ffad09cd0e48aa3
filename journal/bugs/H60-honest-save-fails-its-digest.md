# H60: an honest save did not match its trace

**Found by.** The author of the fix for [A21](A21-seal-fits-another-change.md), in one of 4,800 simulated runs.

**Seen.** A workstation's disk was put back, and it repeated a save. After a restore of the hub, that save counted from now, and was held by a colleague's later reservation.

**Cause.** A21's digest covered the time at which the save was made. A save that is recovered from its mark is dated anew, and the repeat is answered with the first trace.
This was found by reading. The run's seed was not kept, and 12,000 more `crowded` seeds had no mismatch, so that run may have had another cause.

**Fix.** The digest leaves that time out. It is the workstation's word anyway, and decides nothing.

**Test.** `restored_faults::retimed::h60_*`, which was seen to fail.

**Cost.** None.
