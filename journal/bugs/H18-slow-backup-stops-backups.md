# H18: one slow backup stopped backups for minutes

**How it showed.** After the bucket held two writes up for seconds, a tiny hub made no backup for minutes, and reported nothing.

**Cause.** The rest after a backup was twenty times its duration, waiting included.

**Fix.** The rest follows the backup's size: a second for every 4 MiB.

**Test.** `backup::restorable::a_backup_that_the_bucket_held_up_does_not_put_off_the_next`.

**Cost.** A large hub on a slow link spends more of its time backing up.
