# O61: a file that was renamed aside was not at its new name

**How it showed.** `t=$(mktemp .f.XXXXXX); mv f $t; echo header > f; cat $t >> f` read an empty `$t`, on a lone workstation and with no notice.
So did a rotation over an empty `log.1`. Swapping two files through `g.old`, which a colleague had saved and the user had read, gave the colleague's bytes.

**Found by.** An independent tester of real programs.

**Cause.** The refill made the rename a backup, which the hub leaves out unless it is plainly safe. That test did not know that a placeholder gives
way to anything, and took a base in doubt for an unread one. A later rename of the backup was a move of a version that the hub never had.

**Fix.** A backup replaces an empty file, and one that its user has read. The doubt reaches the hub, so the colleague is told as for any save.
Renaming a backup that the hub has yet to decide is a save, which carries the content.

**Test.** `renamed_aside::o61_*`, which failed before.

**What failed.** The first fix let any doubt through, so a one-byte peek was enough to replace a colleague's `f.old`. A tester of the fix found that. It now takes a load (`o61_a_peek_*`).

**As designed.** A backup is still left out, with a notice, where the name holds a colleague's unread work. A program that comes back to that name later finds the colleague's file.
