# O114: a lock passes on without a save that its holder's disk has damaged

**Seen.** A save that was made under a lock is set aside as damaged. The lock is released, and its next holder finds the version before. Only the save's author is told.

**Found by.** An independent tester of the core promises, by reading, after O112. The test confirms it.

**Cause.** A release waits for what is in the queue, and the save has left that.

**Fix.** The release waits until a person has dealt with the save: see [one barrier](../one-barrier.md). If the workstation stops, its lease still lapses.

**Test.** `locks::releases::o114_*`.
