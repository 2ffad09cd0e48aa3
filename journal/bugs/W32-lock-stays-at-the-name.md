# W32: a lock stayed at the name when its file was renamed away and replaced (open for backups' names)

**How it showed.** Ann locks `log`, renames it, and makes a new `log` within two seconds. A colleague can lock the renamed file.

**Cause.** The two steps were one save, so the file and its lock stayed at the name, and what was renamed away was a new file.

**Fix.** Renaming a locked file is a move that no refill takes back, unless the new name is a backup's or a temporary one.

**Test.** `lock_waits::w32_*`, which failed before.

**Cost.** Colleagues can find the name empty between the two steps, and the history goes with the renamed file.

**Left.** `log.1`, `log.old` and `log~` are how programs save (`known_bug_w32_*`). As moves, every such save under a lock would leave the name
empty and unlocked for a time. A second lock would have to be granted in the step that makes the backup, which needs a new rule at the hub. The base
check still turns a clash into a conflict.
