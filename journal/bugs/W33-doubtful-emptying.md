# W33: a crash can undo an emptying whose `close` was in doubt

**Seen.** A process opens a file twice, empties it through one open, and closes that. The mount is killed as `close` returns. After the restart the
file has its old content.

**Cause.** A shell closes a duplicate before it writes, so a `close` with nothing written is a save only if it was surely the last
([W8](W8-emptying-is-no-save.md)). With two opens at one offset, or a process that the mount may not inspect, it is not sure. The save then
waits for the kernel's release, which comes just after `close` has returned.

**Fix.** The mount now counts a process's opens exactly, and knows which of the others it still has ([W4](W4-fragment-becomes-the-version.md)). If those account
for all its descriptors, the `close` was the last, and the emptying is saved before it returns.

**Test.** `cut_short::closes::w33_*`, which failed before.

**Left.** If the mount may not inspect the process, it has seen the same at the moment of the crash in two cases: an open with `O_TRUNC`, and one flush. That is
`: > f`, which must leave the file empty, and the start of `command > f`, which must leave its content. What tells them apart comes after the answer to that flush.
Keeping the old content is the safer mistake (`saving::known_bug_w33_*` in the drive's rules).

**Since.** A process that the mount may not inspect [cannot empty a file](../no-replacing-without-inspection.md) (`cut_short::inspection::w4_w33_*`). The doubt is left for one that hides afterwards, or removes the file and makes it again.

**Told.** The old content still stays, but a start used to say nothing, as an empty draft leaves nothing to keep as unfinished. It now tells of every emptying that a crash has undone (`saving::w33_its_user_is_told_*`, which replaces the known bug's test and failed before).
Telling only after a doubtful `close` would need a row for that, and the start of `command > f` makes the same calls anyway. The cost is one notice for a command that had yet to write.
