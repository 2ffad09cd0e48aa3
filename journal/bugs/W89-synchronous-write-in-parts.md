# W89: one synchronous write published each megabyte

**Found by** an independent test of the write path.

**How it showed.** `dd bs=64M oflag=sync` made 63 partial versions, and a kill left a part as the file.

**Cause.** Each request of the call was saved, as none says that it is the last.

**Fix.** The mount reads the length of the call from `/proc/TID/syscall`, and saves with its last part, or with one that fails.

**Test.** `writers::large_calls::w89_*`, which failed before.

**Left.** Where Linux does not show the call, each part is still a save: for AIO and io_uring, and under Yama for a mount that is not root. The last part must be saved before it is answered, and there it cannot be told from the others.

**A fault of the fix,** found by an independent test. A call that Linux cut short was left unsaved, waiting for its rest. Now each part is saved if the process has a limit of file size, or the end of a buffer cannot be read
(`w89_a_synchronous_write_that_linux_cuts_short_*`). A buffer that is unreadable only in its middle, or becomes so during the call, still leaves that write and the thread's next ones unsaved until that many bytes have come, or an `fsync` or `close`.

**A limit.** A kill leaves a part of one such call on a local disk too, and each of these versions is a start of the whole (`writers::large_calls::limit_w89_*`).

## Release 2

**Showed.** An independent test used a buffer that was unreadable in its middle. That write and ten later ones returned unsaved, and a crash lost them.

**Fix.** The mount tries every page of the buffer, and checks that each part belongs to a call that is long enough. Another thread can still take the buffer away meanwhile, so each part is also made durable before its answer. After a crash it is a conflict.

**Rejected.** An unsent mark would go out if the program were killed, and so make a part the file again.

**Test.** `writers::large_calls::w89_one_whose_buffer_*`.

**Cost.** A sync for each MiB of a large synchronous write, and a conflict if the mount crashes in the middle of one. On a very busy machine one write of 32 MiB took 0.7 and 0.9 s, where it had taken 0.1 and 0.2 s.
