# H122: a mount whose queue had filled its disk never started after the upgrade

**Found by** an independent test of backups, restores and upgrades.

**Showed.** With 40,000 remembered commits, it waited for space that only it could free.

**Cause.** The conversion deleted all the old rows in one transaction.

**Fix.** They are deleted a few with each later write.

**Test.** `h122_the_commits_of_version_4_are_converted_once_and_deleted_a_few_at_a_time`.

**Later.** It still failed when the disk had no byte left. The 10,000 converted rows were one commit, of more than the 4 MiB that a log owns. They are now written first, 256 at a time.
The old rows count until the last commit, so a crash only repeats the work (`h122_converted_*`).
