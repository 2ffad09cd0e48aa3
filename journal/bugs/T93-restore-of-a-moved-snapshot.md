# T93: restoring a moved snapshot can trash a file that it has

**Found by** an independent test of the fix for A40, which caused it.

**Showed.** `restore --snapshot` trashed a file that the snapshot has, said so, and succeeded.

**Cause.** It takes a listing from which entries were withheld for the whole.

**Fix.** None tried. The listing would have to say that it is partial. The fix of A40 was kept, as a leak is worse.

**Test.** None.
