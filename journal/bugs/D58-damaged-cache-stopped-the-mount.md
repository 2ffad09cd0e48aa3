# D58: one unreadable folder in the cache kept a mount from starting

**Found by.** An independent tester of the core promises, as a lead. The author of this fix reproduced it.

**Seen.** With one of the cache's 16 folders of blocks or one pin list unreadable, the cache did not open. So the mount did not start, and its queue was not sent.

**Cause.** Every error in listing the cache was fatal.

**Fix.** Such a part is skipped with a warning. Its copies count as lost, and a pin writes its list again.

**Test.** `a_shelf_or_a_pin_list_that_cannot_be_read_*`, in the cache's tests.

**Limit.** If the cache's own folder or its id cannot be read, the mount still refuses to start, and names the folder. Give it another `--cache-folder`.
