# H84: a replica whose disk was full sometimes stopped without saying so

**Found by.** An independent tester of operations, in 3 of 17 stops.

**Cause.** The log's writer ended at its first failure. A write that came just after reported only that, and could be the error that stopped the replica.

**Fix.** Every later write fails with the first cause.

**Test.** `replica::tests::storage::h84_*`, which was seen to fail.

**Cost.** None.
