# H89: after a restore, a reader does not wait while the hub is asked about a file in doubt

**Seen.** `crowded` 630032641. After two restores, a workstation listed a folder and did not believe what the hub said of a frame. It asked, and had listed the folder again 32 ms later.
Meanwhile a reader was shown the empty placeholder that it had last seen, which had long been filled. Nobody is told, and nothing is lost.

**Found by.** The simulator.

**Cause.** Only a call that is waiting for the listing also waits for the answer (`is_met`). One that comes just after the listing finds the folder fresh (`visit`).
That is inferred from the seed's trace. The test shows the same gap with a deleted file.

**Left.** Making `visit` wait, while the hub is being asked and the folder is disbelieved, mends the test and passes the other tests of the drive's rules. It was not run on the seed.
It came after the last review, and adds a wait to every call in such a folder, so it is not in.

**Test.** `leftovers::known_bug_h89_*`.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
