# W86: an asynchronous append was saved with its parts shuffled

**Found by** an independent test of the write path.

**How it showed.** One `io_submit` or io_uring write of over 1 MiB to an `O_APPEND` file committed with its megabytes out of order.

**Cause.** With `FUSE_ASYNC_DIO` all the parts arrive at once, and each went to whatever the end then was.

**Fix.** The mount no longer asks for that, so each part waits for the last. The offsets could not sort them: the end that Linux knows may date from before the draft.

**Test.** `writers::large_calls::w86_*`, which failed before.

**Cost.** Submitting asynchronous I/O that bypasses the page cache now waits for it, and the parts of a large `O_DIRECT` read come one at a time. An independent test on a busy machine found cold direct reads at a depth of 32 four to six times slower, and cached 8 MiB ones about a third slower.

**Left.** `pwritev2` with `RWF_NOAPPEND` still appends.
