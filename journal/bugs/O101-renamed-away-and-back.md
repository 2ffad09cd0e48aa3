# O101: a file that was renamed away, loaded and renamed back conflicted with itself

**Found by.** An independent tester of operations. It was in 87b3e4c too.

**Seen.** A program saved `f`, and `rushes restore` changed it. The program renamed `f` to `g`, loaded `g`, and renamed it back. `f` was frozen with two equal contents, and its history was split.

**Cause.** The program's outdated base stayed at `f`, so the second rename was a save on it.

**Fix.** When the very version that left a name is renamed back, by a process that has loaded it since, that load counts at the name (`drive/src/calls/renaming.rs`). The rename is then a move.

**Test.** `renamed_aside::o101_*`, which was seen to fail. It also checks that without the load the program's next save is still a conflict.

**Limit.** If an outdated program renames the file back without loading it, that is still a save, and a conflict (`known_bug_o101_*`).

**What failed.** Taking every return of the version that left a name for a move. That ended the conflict. But of 17,496 short sequences of calls, 32 then had a weaker outcome than
without the renames, all through a backup's name: a colleague's later version was replaced with only a notice, or deleted with none. It was undone. The same search found
[O115](O115-a-move-to-a-backup-and-back-forgot-the-file.md). On top of that fix, eight were still weaker, a deletion's conflict becoming a notice.
A move only for a program that is behind a colleague passed the 2,916 sequences that it was given. It was not kept,
as it is a second special case that leaves the conflict after one's own restore.

**Cost.** None.
