# W81: a lock that was taken offline passes on without a held save (open)

**Seen.** Offline, Ann locked `L` and saved `f`, which Bob had reserved. She came back, the hub granted her lock, and her save was held. When she unlocked, Bob got `L` and read
the old `f`. Nothing is lost. With the lock taken online, he waits. 87b3e4c gives the old `f` too.

**Found by.** The independent check of the promises (P72).

**Cause.** A release passes held saves from before `locked_since`. That is the queue's turn when the hub grants the lock, and not when the program took it.

**Left.** Noting the turn of the program's lock should mend it. Nothing was tried, as it was found after the last change to the product.

**Test.** `locks::releases::known_bug_w81_*`.
