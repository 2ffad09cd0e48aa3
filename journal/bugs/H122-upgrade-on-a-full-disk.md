# H122: a mount whose queue had filled its disk never started after the upgrade

**Found by** an independent test of backups, restores and upgrades.

**Showed.** With 40,000 remembered commits, it waited for space that only it could free.

**Cause.** The conversion deleted all the old rows in one transaction.

**Fix.** They are deleted a few with each later write.

**Test.** `h122_the_commits_of_version_4_are_converted_once_and_deleted_a_few_at_a_time`.

**Left.** The case that showed it still failed 2 runs of 6: the mount waits for space. That is not traced.
