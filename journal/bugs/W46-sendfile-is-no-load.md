# W46: a read by `sendfile` was not counted (needless conflicts are left)

**How it showed.** Python's `shutil.copy` took a colleague's new version off the drive. Copying it back, edited, was a conflict. And if the colleague had saved
again and another program had read that, the stale copy replaced it.

**Found by.** An independent tester of real programs.

**Cause.** `sendfile` and `splice` read through the page cache even on a handle that bypasses it. The mount took such reads for `posix_fadvise` unless the file was
mapped, and never saw those that the cache answered.

**Fix.** Before it answers, the mount looks at which call the thread is waiting in, and on which descriptor (`splicing.rs`). Where Yama hides that, it goes by a wait of 50 ms for
a page, with no other read of that thread's under way. An open that could move a base empties the cache, unless it is offline and another read is waiting. Any other that may have been read unseen sets a first base as it closes.

**Tried, on paper.** Failing the doubtful read would make a real reader ask again. But the kernel's second try looks like another handle's first, whose program would get the error.

**Mended.** One look was not enough under load: with Yama's effect imitated, a stale save got through. The mount now looks until the thread is seen asleep, or has run on.

An independent tester then showed that 100 bytes counted as all of a small file, as the kernel reads ahead. A short call now counts for its own length.

**Test.** `loading::w46_*`. The one that imitates Yama was written with its mend; the others failed before.

**Left.** The kernel's request is the same for 100 bytes as for 16 KiB, and later calls are answered from the cache unseen. So a call for less than half of a file is only a peek
if reading ahead could cover that half: 64 KiB at a time from a file of up to 512 KiB, say. Yama hides the call's length too, so there that holds for any `sendfile` from a file of up to
32 KiB (`known_bug_w46_*`). A program that had an older version then conflicts needlessly, as it did before. Taking such reads for loads was tried, and let a stale save through.

**Cost.** Reading ahead in a colleague's new version waits for its program to sleep, or to run for 20 ms. The open of such a version waits for others' cached reads of it.
