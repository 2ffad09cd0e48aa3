# O150: a second patch of an unread file conflicted with the first

**Found by** an independent test of reads.

**Showed.** One byte written to a colleague's file committed. The next conflicted.

**Cause.** The first patch left its writer behind the version that it had not loaded, and only a peek allowed a change to a part.

**Fix.** One who has missed no other version may go on changing parts. The owner is still told, and a whole replacement still conflicts.

**Test.** `needless::o150_*`.
