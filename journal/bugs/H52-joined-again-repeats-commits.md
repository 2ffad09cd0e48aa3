# H52: a data folder that had joined again repeated its old commits after a restore

**Found by.** An independent tester of operations.

**Seen.** A workstation lost `enrolment` and joined again in its folder. At any later restore, deleted files came back, and files conflicted with their own first versions. A queued save whose answer had been lost was doubled too.

**Cause.** The hub knows a repeat by its machine and its operation, and the folder was now another machine.

**Fix.** A data folder remembers its last 16 ids, and names them with whatever it may have sent before. The hub answers what it has under one of them as a repeat that did nothing.
It does not tell the verdict, since nothing proves the claim.

**Rejected.** Forgetting the old commits. An earlier backup lacks them, and only this folder has them.

**Tests.** `restored_faults::earlier::h52_*`, all seen to fail.

**Limit.** A lost change of the old id comes back under the new one, at a new time. What followed it is named to its author.
