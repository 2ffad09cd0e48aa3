# H53: changes from before an upgrade came back out of order

**Found by.** An independent tester of operations.

**Seen.** A backup from 87b3e4c was restored after the upgrade. If Bob was back before Ann, his deletion of her file did nothing, and the file returned with no notice. His edit was a conflict.

**Cause.** That release kept no traces, so nothing waited.

**Fix.** The hub holds such a change until it has the versions that the change names. After `resend-wait-seconds` it goes anyway, and its author is told.

**Tests.** `restored_faults::earlier::h53_*`. The first was seen to fail.

**Limit.** A new file names no version. One that gets to its name before a colleague's lost deletion is a conflict.

**Cost.** A workstation's changes from before the upgrade go one after another, so one that waits holds up the rest.
