# W33: a crash can undo an emptying whose `close` was in doubt (open)

**Seen.** A process opens a file twice, empties it through one open, and closes that. The mount is killed as `close` returns. After the restart the
file has its old content.

**Cause.** A shell closes a duplicate before it writes, so a `close` with nothing written is a save only if it was surely the last
([W8](W8-emptying-is-no-save.md)). With two opens at one offset, or a process that the mount may not inspect, it is not sure. The save then
waits for the kernel's release, which comes just after `close` has returned.

**Test.** `saving::known_bug_w33_*` in the drive's rules.

**Why it is left.** Saving at such a `close` would let a crash or a `sync` publish an empty file in the middle of `command > f`, as
[W4](W4-fragment-becomes-the-version.md) does with half of one. Keeping the old content is the safer mistake. No fix was tried.
