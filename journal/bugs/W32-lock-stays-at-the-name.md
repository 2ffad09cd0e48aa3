# W32: a lock stayed at the name when its file was renamed away and replaced

**How it showed.** Ann locks `log`, renames it, and makes a new `log` within two seconds. A colleague can lock the renamed file.

**Cause.** The two steps were one save, so the file and its lock stayed at the name, and what was renamed away was a new file.

**Fix.** Renaming a locked file is a move that no refill takes back, unless the new name is a backup's or a temporary one.

**Test.** `lock_waits::w32_*`, which failed before.

**Cost.** Colleagues can find the name empty between the two steps, and the history goes with the renamed file.

**Backups' names.** `log.1`, `log.old` and `log~` are how programs save. As moves, every such save under a lock would leave the name empty and
unlocked for a time. So the backup is still a copy, and its holder has both locks: the name's, and by [W49](W49-lock-lost-by-a-rename-over-a-file.md)'s rule
the backup's, from the step that shows it. The second `lock_waits::w32_*` failed before.
