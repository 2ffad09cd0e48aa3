# Y32: In `/.rushes-office`, a listing broke an open file, and a file was missing during its save

**Found by** an independent test of release 1.

**Cause.** Each lookup took one of 256 loans, and pushed out those that were being read. And a desk showed the first step of
a save by renaming at once, where the drive holds it back for two seconds.

**Fix.** Only time ends the loan of a large file that has been read. A step shows to colleagues once it may be sent.

**Test.** `desks::y32_*`, which failed without the fix, and the workstation's unit test `y32_*`, which was not run without it.
An older test expected a deletion to show at once, and now waits for it.

**Cost.** A deletion or a rename shows at the next desk after two seconds.
