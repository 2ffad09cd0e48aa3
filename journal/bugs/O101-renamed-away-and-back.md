# O101: a file that was renamed away, loaded and renamed back conflicted with itself

**Found by.** An independent tester of operations. It was in 87b3e4c too.

**Seen.** A program saved `f`, and `rushes restore` changed it. The program renamed `f` to `g`, loaded `g`, and renamed it back. `f` was frozen with two equal contents, and its history was split.

**Cause.** The program's outdated base stayed at `f`, so the second rename was a save on it.

**Fix.** When the very version that left a name is renamed back, by a process that has loaded it since, that load counts at the name (`drive/src/calls/renaming.rs`). The rename is then a move.

**Test.** `renamed_aside::o101_*`, which was seen to fail. It also checks that without the load the program's next save is still a conflict.

**Limit.** If an outdated program renames the file back without loading it, that is still a save, and a conflict (`known_bug_o101_*`).
A move there was not tried: it would rest on the outdated base surviving both renames, and a slip would be an overwrite.

**Cost.** None.
