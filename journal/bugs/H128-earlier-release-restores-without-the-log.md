# H128: an earlier release restored a new backup without its log

**Found by** an independent test of backups, restores and upgrades.

**Showed.** 01544c6b said "Restored", and left out all that followed the backup.

**Cause.** The backup's version had not been raised, so that release passed over what it did not know.

**Fix.** Manifests have version 2. Earlier releases refuse a bucket that has one, and say to upgrade.

**Test.** `h116_h128_what_a_failed_backup_leaves_is_swept_and_no_earlier_release_reads_a_new_one`.
