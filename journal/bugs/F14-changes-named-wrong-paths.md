# F14: `rushes changes` lost moved files, and named paths that never existed

**Found by** an independent test of clients and connectors.

**Showed.** After `mkdir done; mv shot done`, a replay of the lines lacked files. After two moves on the watching machine, it had one too many.

**Cause.** Of a folder that came back into sight, only the entries that had never been news were told. Paths came from the view, which has queued moves in it.

**Fix.** Each line's paths come from the tree that the lines before it have left, and a folder that arrives is told whole.

**Test.** `telling::changes::f14_*` in `drive` replays 150 random histories. `watching::changes::f13_f14_*` failed before.

**Left.** A move into a folder that was made within the last round trip is told as a deletion, and then a creation of all that moved (`limit_f13_*`). The replay is right.

**Now a limit.** See [F13](F13-changes-skipped-commits.md).
