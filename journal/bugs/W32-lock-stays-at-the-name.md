# W32: a lock stays at the name when its file is renamed away and replaced (open, rank 2)

**How it showed.** Ann locks `log`, renames it, and makes a new `log` within two seconds. A colleague can lock the renamed file.

**Cause.** The two steps are one save, so the file and its lock stay at the name, and what was renamed away is a new file.

**Not fixed.** Sending the rename as a move would keep the lock with it. But then every save of that style under a lock would leave the name
empty for a time, and take its history away. Asking for a second lock leaves a gap. The hub would have to grant it in the step that makes
the new file. That was not attempted. The base check still turns a clash into a conflict.

**Test.** `lock_waits::known_bug_w32_*`.
