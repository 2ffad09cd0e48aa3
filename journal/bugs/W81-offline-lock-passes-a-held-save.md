# W81: a lock that was taken offline passes on without a held save

**Seen.** Offline, Ann locked `L` and saved `f`, which Bob had reserved. She came back, the hub granted her lock, and her save was held. When she unlocked, Bob got `L` and read
the old `f`. Nothing is lost. With the lock taken online, he waits. 87b3e4c gives the old `f` too.

**Found by.** The independent check of the promises (P72).

**Cause.** A release passes held saves from before `locked_since`. That is the queue's turn when the hub grants the lock, and not when the program took it.

**Fix.** The turn is noted when the program takes the lock.

**Test.** `locks::releases::w81_*`.
