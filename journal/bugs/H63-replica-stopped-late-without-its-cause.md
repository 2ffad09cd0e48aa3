# H63: a replica whose disk had been full stopped later, and did not say why

**Found by.** Chaos, in the fourth episode of seed 31001.

**Seen.** The leader's disk was full for a second. Its backup failed, and it went on leading. After the space had been freed it stopped,
with "an earlier write to the hub's state failed". The manual says that it stops and says that the disk is full. Nothing was lost.

**Cause.** The backup had asked for the flush that failed, and only logged the error. The task that stops the replica met the leftovers at its next turn,
up to five seconds later.

**Fix.** A failed flush keeps its cause, and wakes that task.

**Test.** `replica::state::tests::h63_*`, which was seen to fail.

**Cost.** None.
