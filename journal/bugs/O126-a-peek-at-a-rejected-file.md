# O126: a peek at a file that was renamed in and rejected makes the next peek a load (open)

**Seen.** `calls` 620076700. A program peeked at `f.tmp`, which another renamed onto `f` as an outdated save. A resolve kept the colleague's version. The first program then
peeked at that, with a local append on top, and replaced it. Nobody is told, since the last version was its own workstation's. It stays in history.

**Found by.** The simulator. The test fails on f6ae0411 too.

**Cause.** The rename carries along how little the program had read, and reading as much again is a load. O71 mended this only where the conflict is between two creations.

**Left.** Applying O71's rule in `fall_behind` to every side mends the test and passes the drive's other tests. A program that reads only headers may then conflict
after any conflict over what it read. It came after the last review, and has had no search of the simulator, so it is not in.

**Test.** `leftovers::known_bug_o126_*`.
