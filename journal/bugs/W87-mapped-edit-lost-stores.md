# W87: an edit through a mapping was committed with stores missing

**Found by** an independent test of the write path.

**How it showed.** On a short disk a third of the stores were lost, and nobody was told.

**Cause.** The window did not count what it had let through, so waiting write-backs all went at once. Their ENOSPC reached no program, and only a replacement was held back.

**Fix.** Each admitted write reserves its bytes until it has been made. A refused write-back gives a notice at once. While its gap is uncovered, the save of a file that had content is kept as unfinished, unless its program has had the error and calls `fsync` again.

**Test.** `full_machine::window::w87_*`. The one with refused stores failed before.

**Later.** A save by another writer of the same draft still made the gaps the version. It cannot leave them out, so it is now a conflict, which keeps that writer's work (`w87_nor_*`, which failed before).

**Also.** The check of freed bytes at `close` took a timeout or a failing store for "nothing lost"; that `close` now fails. The release of holds forgot earlier runs after one failure, and could end a hold that began while it looked. These three have no test: one with a failing bucket passed without the fix, and was dropped.

## It came back, in the lab

**Showed.** A mapped edit of 300 MiB on a disk of 160 MiB was left unfinished in 3 of 3 runs. 990f25c7 saved it in 4 of 4.

**Cause.** `f7098e81` gave `lab up --tmpfs` huge pages. Write-backs that have waited go in any order, and each MiB that lands in a hole then takes 2 MiB. The window had counted one.
`strace` showed it: a spool of twelve such writes took 22 MiB. That option is for disks that are meant to fill, so it has small pages again. The crowd benchmark keeps huge ones.

**Two wrong guesses.** Writes that cross no stride pass without asking, but making every write-back ask changed nothing. And a spool kept the 4 MiB that a stream had set aside when the next write left a gap.
That was real, and took 990f25c7 down to 8 MiB free where the window leaves 12. It is now given back (`w87_a_write_that_leaves_a_gap_*`), which alone mended 0 of 4 runs.

**Left.** The window counts a write by its length. On a disk that spends much more on a scattered write, as a tmpfs with huge pages does, such an edit can still be refused, and its author is told.

## Release 2

With huge pages on that disk, release 1 lost the whole edit. Three things have changed for write-backs, since nobody hears of their refusal.

- Each asks for room, and counts as 2 MiB more than its length until it has been made.
- It waits for up to ten minutes while anything can still be freed, where 30 s without progress had ended that.
- It also waits five seconds after the last progress. A spool is deleted by another thread, so on a busy machine nothing seemed left to free while the room had yet to come.

The last two come from reading. We did not trace the one run in six that failed on a busy machine with small pages, or try the three apart.

**Test.** `full_machine::window::w87_so_does_one_on_a_disk_*`. Its first two forms passed on release 1: it needs a slow link, and failed only with a larger disk and a file that had content.

**Cost.** A `statvfs` for each write-back, and five seconds before a disk that is really full refuses one.

## Tracing the rest

The mapped edit's failure did not repeat: release 1 and the build after it each passed 12 of 12 runs with small pages, on a machine with four times more work than cores.
We then delayed each deletion of a spool, by one to twelve seconds. The mapped edit still passed, since its spools are small and are deleted at once. So that guess was wrong, and the one failure is still untraced.

But the delay failed the plain write that makes the file, with ENOSPC, in both builds. A spool of over 16 MiB left the count when its thread began, so nothing seemed left to free. The window now waits while any spool is being deleted.

**Test.** `window::w87_a_write_waits_*`, which failed before.
