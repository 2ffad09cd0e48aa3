# W89: one synchronous write published each megabyte

**Found by** an independent test of the write path.

**How it showed.** `dd bs=64M oflag=sync` made 63 partial versions, and a kill left a part as the file.

**Cause.** Each request of the call was saved, as none says that it is the last.

**Fix.** The mount reads the length of the call from `/proc/TID/syscall`, and saves with its last part, or with one that fails.

**Test.** `writers::large_calls::w89_*`, which failed before.

**Left.** Where Linux does not show the call, each part is still a save: for AIO and io_uring, and under Yama for a mount that is not root. The last part must be saved before it is answered, and there it cannot be told from the others.
