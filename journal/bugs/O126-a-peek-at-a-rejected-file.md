# O126: a peek at a file that was renamed in and rejected makes the next peek a load (fixed)

**Seen.** `calls` 620076700. A program peeked at `f.tmp`, which another renamed onto `f` as an outdated save. A resolve kept the colleague's version. The first program then
peeked at that, with a local append on top, and replaced it. Nobody was told, since the last version was its own workstation's. It stayed in history.

**Found by.** The simulator. The test failed on f6ae0411 too.

**Cause.** The rename carries along how little the program had read, and reading as much again is a load. O71 mended this only where the conflict is between two creations.

**Fix.** O71's rule in `fall_behind` now holds for every side: once what a program read is a side, it must read half of the winner.

**Cost.** A program that reads only headers may conflict after any conflict over what it read.

**Test.** `leftovers::o126_*`.
