# O44: an edit does not follow a rename to a backup's name (open)

**Seen.** A program reads `f` and renames it to `f.old` for good, while a colleague is editing `f`. Both should apply. Instead the edit brings `f`
back, in conflict with a deletion, and `f.old` has the earlier content. Nothing is lost.

**Cause.** The fix for [O28](O28-conflict-at-a-backups-name.md). Such a rename is taken for the first step of a save, so it goes as a copy and
a deletion. `mv` reads nothing, so its renames are followed, unless the new name ends in `~`.

**Test.** `backups::known_bug_o44_*` in the drive's rules.

**Why it is left.** The rename cannot be told from a slow save's until the name is refilled. Following it put colleagues' edits into backups that
were about to be deleted, which is worse than this conflict.
