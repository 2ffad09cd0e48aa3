# D115: another program's download starved every cold read

**Found by** an independent test of the core.

**Showed.** Beside one other TCP stream on 15 or 25 Mbit/s with a queue of 1 MiB, reads and saves got 2 to 12% of the link. It came with the fix of D64.

**Cause.** A connection gave way until the queue was under 250 ms, and the other stream took all that it gave.

**Fix.** It gives way only to a queue of over 700 ms, which is near the second at which silence is suspected. The finder's script then gave 25 to 45%.

**Test.** `d115_*` in `wire/src/restraint.rs`, which failed before. The tests of D64 and W62 passed 12 and 24 runs under load.

**Left.** A longer queue still starves it (`known_bug_d115_*`). Taking a queue that does not shorten for another program's was rejected: two of Rushes' own connections would take each other's so, and raise it without end.
