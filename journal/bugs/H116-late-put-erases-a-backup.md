# H116: a late PUT erased a confirmed backup

**Found by** an independent test over a faulty S3 service.

**Showed.** Two slow requests during a purge left no backup, while `admin status` showed one.

**Cause.** A slot was emptied and then written again under the same name. The emptying PUT was hedged, and its first copy landed last.

**Fix.** Each backup has names of its own, and old ones are deleted. Parts with no manifest are swept. The hub does not count a manifest whose parts have gone.

**Test.** `h116_no_late_write_erases_a_backup` and `h116_h128_what_a_failed_backup_leaves_*`.

**Cost.** Each backup and hourly review reads the first part of every backup. Old backups pile up in a bucket that forbids deleting.
