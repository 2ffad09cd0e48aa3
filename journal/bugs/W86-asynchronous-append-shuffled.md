# W86: an asynchronous append was saved with its parts shuffled

**Found by** an independent test of the write path.

**How it showed.** One `io_submit` or io_uring write of over 1 MiB to an `O_APPEND` file committed with its megabytes out of order.

**Cause.** With `FUSE_ASYNC_DIO` all the parts arrive at once, and each went to whatever the end then was.

**Fix.** The mount no longer asks for that, so each part waits for the last. The offsets could not sort them: the end that Linux knows may date from before the draft.

**Test.** `writers::large_calls::w86_*`, which failed before.

**Cost.** Submitting asynchronous I/O that bypasses the page cache now waits for it, and the parts of a large `O_DIRECT` read come one at a time. An independent test on a busy machine found cold direct reads at a depth of 32 four to six times slower, and cached 8 MiB ones about a third slower.

## `RWF_NOAPPEND`

**Showed.** `pwritev2` with that flag, on a file that is open with `O_APPEND`, reported success and appended.

**What FUSE shows.** `fuse_write_flags` in the kernel's `fs/fuse/file.c` sends the open file's flags, and adds only `O_DSYNC` and `O_SYNC` from the call. So the request still says `O_APPEND`.
Its offset is the one that the program gave, where a true append has the size that the kernel last knew.

**Options.** Writing at the offset would be right for this flag, and would overwrite a colleague's lines whenever the kernel's size is old, as it is after a lock has moved a log to its newest version.
Reading `/proc/TID/syscall` for every append is slow, and shows nothing under Yama, or of AIO and io_uring. Refusing every offset that is not the end would break open, lock, append.

**Fix.** An append at the draft's end goes on as before. For any other offset the mount reads the call's flags from `/proc`, and gives EOPNOTSUPP, as Linux did before 6.9.
If `/proc` does not show them, it refuses too, unless the kernel's size may be old: the inode has had two writers at once, has moved to a newer version, was growing, or has had a write fail.

**Test.** `writers::large_calls::w86_a_write_with_*` and `w86_so_it_is_*`, which failed before. To check that list of causes, the tests of writers, locks, logs and recordings were run once with the look at `/proc` switched off.

**Cost.** One look at `/proc` for each append while the kernel's size is old.

**Left.** In those states a call that `/proc` does not show is still appended. The request is then the very one that a true append sends.

## Release 2

The mount now remembers where the kernel may take a draft to end: its length before a lock moved it on, and the end of each append since. A call that `/proc` does not show is refused at any other offset.
A second writer alone no longer counts, as both share one inode. `w86_so_it_is_by_aio_*` was a known bug's test, and `w86_so_it_is_where_*` now tries AIO too.

**Left.** At the very offset where the kernel ends the file, the request is that of a true append. The end is not known at all after a failed write, in a file that was growing, or once a shared draft has been emptied, moved on or handed over. Refusing there would fail true appends under Yama.

## The kernel's end is followed

Those states no longer leave the end unknown. Each append shows where the kernel has it, a failed write adds one candidate, and another writer's write moves the candidates on. `ftruncate` needs none, as its reply tells the kernel.
After a lock has moved a log to a longer version, the mount tells the kernel the new end, by storing the last byte in its cache. So even the former end is refused.

**Wrong guess.** A store of no bytes would have spared reading that byte, but by our reading of Linux it sets no size. It was not tried.

**Test.** `w86_so_it_is_by_aio_once_a_second_*`, `*_at_the_very_end_*` and `*_after_a_write_has_failed`, which failed before. `w86_appends_by_aio_land_*` checks that true appends still do.

**A fault of that fix,** found by a tester (Z166). True appends by AIO were refused while another program opened the file to empty it, since Linux then resets the end outside any request. Any offset now passes from such an open until an append has landed with no open still idle (`z166_*`, which failed before).

**Cost.** Such a lock reads the file's last block. Each append takes three more locks in memory.

**Left.** A call at the very offset where the kernel wrongly ends the file is the request of a true append. With a second writer, one may be on its way as the file moves, so that offset stays open until the next append (`known_bug_w86_*`).
Nor can Linux be told of a shorter file. After a crash, a failed synchronous write or in a file that was growing, the first append may be anywhere.
