# Z5: A reservation that had been released was back after a crash

**Found by** a tester of release 2's fixes.

**How it showed.** A desk died just as `rushes release` returned, and started offline. It listed the reservation, and its next save there conflicted.

**Cause.** The command answered before the journal had the reservation's end.

**Fix.** `reserve` and `release` wait for the journal.

**Test.** Only the tester's script, since it is a race.
