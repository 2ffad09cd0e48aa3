# W107: a freed spool kept its disk while there seemed to be nothing left to free

**Found by** `s14_a_long_write_takes_a_window_*`, which failed 3 runs of 100 on a busy disk.

**Showed.** A draft was over its window, and had no part to free. A writer would then stop waiting for room that was about to come.

**Cause.** The thread that writes a spool back kept it alive until its sync ended.

**Fix.** Freeing waits for that thread.

**Test.** That test, which is unchanged.
