# E21: nothing commits after upgrading with a full bucket

**Found by** an independent test of recovery.

**Showed.** After an upgrade from 01544c6b with a full folder bucket, not even a deletion committed.

**Cause.** The first segment waits for a backup, and that release kept no reserve.

**Fix.** Still open. The first backup may now take the last of the room. Emptying all but the newest old backup, and the log before it, was tried: the backup still failed for want of space, for a reason that was not traced. That was taken out. Nothing else in such a bucket is known to be spare. The hub is upgraded first and cannot ask an old store, so it cannot refuse either. The changelog has the step.

**Test.** None yet.
