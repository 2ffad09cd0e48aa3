# O155: a push showed its branch before its objects

**Found by** an independent test of a working week.

**Showed.** Colleagues' clones failed as corrupt until the objects had been uploaded.

**Cause.** The rename of `main.lock` waited only for its own folder.

**Fix.** A file below `refs`, in a folder that also has `HEAD` and `objects`, is a marker for that folder.

**Test.** `o155_a_branch_shows_only_after_its_objects`.

**Cost.** The branch stays locked during the upload, so the next commit to it waits, and a colleague's push is refused.

**Left.** Unlike other markers, a branch does not wait for an object that is damaged, or that the hub has lost. Its lock would shut everyone out.
