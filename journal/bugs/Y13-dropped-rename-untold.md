# Y13: a rename or deletion was dropped untold if its file had gone to a closed project

**Found by** an independent test of release 1.

**Cause.** The notice named the file's new path, so it was withheld from its author. If the whole folder had gone, there was none.

**Fix.** It names the path that its author knew.

**Test.** `leaks::y13_*` in the ledger's tests.
