# T9: `sync --archived` succeeded with an empty bucket

**Seen.** After `cp` of an unarchived render to another folder, waiting on the original returned at once.

**Cause.** The workstation kept one file for each unarchived content, and the copy replaced the original.

**Fix.** It keeps them all, in a new last field of that row.

**Test.** `stores::false_comfort::sync_waits_for_the_archiving_*`, also across a restart.

**Cost.** None.
