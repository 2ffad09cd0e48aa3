# E36: an offline copy publishes a fragment

**Found by** an independent test of recent fixes.

**Showed.** A copy of a partly cached file gets EIO, and what it had written becomes the version. The last save stays in history. A client that is cut off from plain Samba leaves the target whole.

**First fix.** Whenever the mount leaves a `copy_file_range` to Linux, the range is a gap in the target, as a refused write is, until writes have covered it.
That mended `cp`. It left every program that reads and writes for itself, such as `dd` and Python's `shutil.copyfile`, since nothing tied a failed read to a target.

**Second fix.** The process ties them. A read that fails, or an open that fails for want of its first block, cuts short every replacement that the process or an ancestor has open.
The ancestors are there for `{ echo head; cat source; } > target`, where the command fails before it has written through the open that it inherited.
The user is told at once, because a target that was only emptied leaves nothing in history for the hub to tell of.

The gap of the first fix stays. It also tells of a *new* file that a failed `cp` leaves short.

**Third fix.** The second counted every failed request, also the kernel's read-ahead, which no program hears of. An independent test mapped a partly cached file offline,
touched a cached byte, and had its complete save set aside; `POSIX_FADV_WILLNEED` did the same. FUSE does not mark read-ahead. But when it fails, Linux asks again for the one page
that a `read`, a `sendfile` or a fault needs, and shows only that answer. So a fill of the page cache now counts only if it is of one page.
A read-ahead of exactly one page looks the same and still counts, which is the safe side. The `sendfile` case of the test fails if a kernel ever asks again for more than a page.

**Not chosen.** Marking the writer as killed: a later death of a child can make that mark a lighter one, which a write then clears.

**Cost.** A good save becomes unfinished if its program, or a child, fails to read some other file on the drive meanwhile. It is told.

**Test.** `failed_reads::e36_*`, in `drive` and end to end.

**Left.** A target with `O_SYNC` is saved at each write, as it asks, so it keeps what was copied. In `cat source | dd of=target` the writer is another process, and sees only the end of its input.
In both, the owners of the replaced version are told, as the writer had not read it.

## The two that are left

| Option | Why not |
|---|---|
| After the failure, put back what an `O_SYNC` target held | A program that empties its file once, syncs whole states for hours and then fails to read anything makes the same calls. Its confirmed work would go back by hours |
| Make that a conflict | It freezes the same program's file, and the fragment is still what colleagues read |
| Hold `O_SYNC` writes back until the close | Colleagues would not see a log that stays open |
| Tell the writer | Done, once for each open. Before, nobody was told if the copier owned the target. The test is `limit_e36_*` |
| Tie `cat` to `dd` by their pipe | `cat` may have failed and ended before `dd` opens its target, and each stage between them has another pipe |
| Cut short the replacements of the reader's siblings | That misses the same race, and spoils the frames of every renderer that one farm agent has started |

Only the notice was built. A local disk keeps the fragment in both cases, and loses the old content.

## Release 2

**Showed.** An independent test had `tar` and `cat` fail offline on a folder that was never listed, and `cp` fail in `lseek`. Their fragments replaced whole files, untold.

**Fix.** Every EIO from a lookup, `stat`, listing, open, `lseek` or attribute counts as a failed read. The `close` of such a replacement now fails too, where only its `fsync` did.

We also took the option that the table above rejects. If the replacement has been synced already, what the file held is saved again, and the new content becomes the side of a conflict. So colleagues read the last whole save, and nothing confirmed is lost.

**Test.** `failed_reads::e36_*` in the drive's rules, and `collecting::holding::e36_*`. They replace a limit's test and a known bug's.

**Cost.** A program that has emptied a file and keeps syncing it gets a conflict if it meets any EIO on the drive. The replaced save's bytes stay staged until that file is closed.

**Left.** The pipe.
