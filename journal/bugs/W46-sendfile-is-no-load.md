# W46: a read by `sendfile` was not counted

**How it showed.** Python's `shutil.copy` took a colleague's new version off the drive. Copying it back, edited, was a conflict. And if the colleague had saved
again and another program had read that, the stale copy replaced it.

**Found by.** An independent tester of real programs.

**Cause.** `sendfile` and `splice` read through the page cache even on a handle that bypasses it. The mount took such reads for `posix_fadvise` unless the file was
mapped, and never saw those that the cache answered.

**Fix.** Before it answers, the mount looks at which call the thread is waiting in, and on which descriptor (`splicing.rs`). Where Yama hides that, it goes by a wait of 50 ms for
a page, with no other read of that thread's under way. An open that could move a base empties the cache, if online. Any other that may have been read unseen sets a first base as it closes.

**Tried, on paper.** Failing the doubtful read would make a real reader ask again. But the kernel's second try looks like another handle's first, whose program would get the error.

**Mended.** One look was not enough under load: with Yama's effect imitated, a stale save got through. The mount now looks until the thread is seen asleep, or has run on.

**Test.** `loading::w46_*`. The first failed before. The second imitates Yama, and was written with that mend.

**Cost.** Reading ahead in a colleague's new version waits for its program to sleep, or to run for 20 ms. The open of such a version waits for others' cached reads of it.
