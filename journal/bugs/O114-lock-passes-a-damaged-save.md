# O114: a lock passes on without a save that its holder's disk has damaged (open)

**Seen.** A save that was made under a lock is set aside as damaged. The lock is released, and its next holder finds the version before. Only the save's author is told.

**Found by.** An independent tester of the core promises, by reading, after O112. The test confirms it.

**Cause.** A release waits for what is in the queue, and the save has left that.

**Left.** Not attempted, and a fix is likely possible. Nothing can show the next holder that save, as its only copy is damaged. But the release could be held, as O112's markers
are, until a person at the holder's desk has dealt with it. That would not cover a workstation that stops, whose lease lapses. Today the next holder builds on a whole earlier
version, as if the holder had lost power before saving.

**Test.** `locks::releases::known_bug_o114_*`.
