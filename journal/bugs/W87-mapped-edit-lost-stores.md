# W87: an edit through a mapping was committed with stores missing

**Found by** an independent test of the write path.

**How it showed.** On a short disk a third of the stores were lost, and nobody was told.

**Cause.** The window did not count what it had let through, so waiting write-backs all went at once. Their ENOSPC reached no program, and only a replacement was held back.

**Fix.** Each admitted write reserves its bytes until it has been made. A refused write-back gives a notice at once. While its gap is uncovered, the save of a file that had content is kept as unfinished, unless its program has had the error and calls `fsync` again.

**Test.** `full_machine::window::w87_*`. The one with refused stores failed before.

**Later.** A save by another writer of the same draft still made the gaps the version. It cannot leave them out, so it is now a conflict, which keeps that writer's work (`w87_nor_*`, which failed before).

**Also.** The check of freed bytes at `close` took a timeout or a failing store for "nothing lost"; that `close` now fails. The release of holds forgot earlier runs after one failure, and could end a hold that began while it looked. These three have no test: one with a failing bucket passed without the fix, and was dropped.
