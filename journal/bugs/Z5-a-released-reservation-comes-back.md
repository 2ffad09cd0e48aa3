# Z5: A reservation that had been released was back after a crash

**Found by** a tester of release 2's fixes.

**How it showed.** A desk died just as `rushes release` returned, and started offline. It listed the reservation, and its next save there conflicted.

**Cause.** The command answered before the journal had the reservation's end.

**Fix.** `reserve` and `release` wait for the journal.

**Test.** `power_cuts::z5_*`, and the tester's script. It is a race, so either can miss it.
