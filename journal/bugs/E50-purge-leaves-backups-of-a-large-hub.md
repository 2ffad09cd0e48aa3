# E50: on a large hub, a purge never destroyed the older backups

**Found by** an independent test of the operator's tools.

**Showed.** With over about 19,400 parts of backups, those from before a purge stayed. Only the hub's log said so.

**Cause.** The store listed all its objects in one message, which passed the limit of 1 MiB.

**Fix.** The listing comes in pages.

**Test.** `e50_*` in the store's service tests, which failed without the fix.

**Telling.** If erasing failed for another reason, only the log said so. Waiting for it in `purge --now` was rejected: a full bucket takes no backup, and a purge that waits its week has no command to wait in.
So the leader's status says whether any backup is from before the last purge, and why erasing failed. The report, `admin status` and the console show that.

Looking for more that went unsaid found three things, which the report now names: a replica that is down, one whose rewrite had failed (it was recorded as done, and is now tried hourly), and another project's snapshot of a file that was moved in.
Tests: `e50_*` in `purging::reach`. A failed rewrite has no test.
