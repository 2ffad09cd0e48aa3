# O155: a push showed its branch before its objects

**Found by** an independent test of a working week.

**Showed.** Colleagues' clones failed as corrupt until the objects had been uploaded.

**Cause.** The rename of `main.lock` waited only for its own folder.

**Fix.** A file below `refs`, in a folder that also has `HEAD` and `objects`, is a marker for that folder.

**Test.** `o155_a_branch_shows_only_after_its_objects`.

**Cost.** The branch stays locked during the upload, so the next commit to it waits, and a colleague's push is refused.

**Damaged, lost and held objects.** A branch did not wait for those, as the rename that moves it also ends its lock, and that would have shut everyone out for weeks.
Now that rename is queued as two steps: a save of the branch, and the removal of its lock, which follows the save unless that is held. So the branch waits as other markers do, and also for changes that a reservation holds, which those pass.

Splitting it only once the branch is found to be held would save a round trip. But the removal must come before the next commit's claim of the same name, and by then the queue has no turn left between them.

The two `branches::o155_*` tests of the drive's rules failed before. The lock now goes one round trip after the branch shows. A colleague who commits to a held branch makes a conflict when it is let go.
