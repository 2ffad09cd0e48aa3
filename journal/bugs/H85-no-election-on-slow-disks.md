# H85: no leader was elected while syncs took over a second

**Found by.** An independent tester of the promises. 87b3e4c does it too.

**Seen.** A leader committed on such disks, but once it died the other two elected nobody.

**Cause.** A vote is synced before it is answered. The request for it gave up after a second, and either replica began a new election sooner than that.

**Fix.** The request waits as long as an append does. After saving a vote, a replica starts no election for four to eight times as long as that took, and 30 s at most.

**Test.** `replica::tests::changing::h85_*`, which was seen to fail.

**Cost.** After one slow sync, a failed election is tried again later.
