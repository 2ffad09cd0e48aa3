# W46: a read by `sendfile` was not counted (fixed, but for a program that holds an older version)

**How it showed.** Python's `shutil.copy` took a colleague's new version off the drive. Copying it back, edited, was a conflict. And if the colleague had saved
again and another program had read that, the stale copy replaced it.

**Found by.** An independent tester of real programs.

**Cause.** `sendfile` and `splice` read through the page cache even on a handle that bypasses it. The mount took such reads for `posix_fadvise` unless the file was
mapped, and never saw those that the cache answered.

**Fix.** Before it answers, the mount looks at which call the thread is waiting in, and on which descriptor (`splicing.rs`). Where Yama hides that, it goes by a wait of 50 ms for
a page, with no other read of that thread's under way. An open that could move a base empties the cache, unless it is offline and another read is waiting. Any other that may have been read unseen sets a first base as it closes.

**Tried, on paper.** Failing the doubtful read would make a real reader ask again. But the kernel's second try looks like another handle's first, whose program would get the error.

**Mended.** One look was not enough under load: with Yama's effect imitated, a stale save got through. The mount now looks until the thread is seen asleep, or has run on.

An independent tester then showed that 100 bytes counted as all of a small file, as the kernel reads ahead. The mend guessed how far it reads ahead of one call. Another
tester broke that with two calls of 100 bytes, and with a long `splice` that its pipe cut short: a stale save won silently.

The next mend counted only the bytes that a waiting `sendfile` asked for, and only if it sent to a regular file. A third tester broke that with a target on a full disk.
No request shows how much such a call delivered, so that part of the fix was undone.

A fourth attempt measured that exactly, from the counts that Linux keeps in `/proc/TID/io`, and took only a copy of the whole file for a load. It passed all of those cases. A fourth tester
then had an editor run `shutil.copy(f, f.bak)` and save its stale content, which won silently. A copy to a local disk did the same. It was undone too: every `sendfile` and `splice` is a peek.

**Test.** `loading::w46_*`. The first that imitates Yama was written with its mend; the others failed before. `w46_only_what_*` failed in its seven first cases, and later in `limit`.

**Left, with no fix.** A program that had an older version, and copies the new one in this way, conflicts needlessly, as it did before (`known_bug_w46_*`). Such a call puts nothing in
its program's memory. One program then edits the copy and saves that, and another has only made a backup and saves what it had. If the copy is off the drive, the mount sees the same calls from both,
and the second must conflict.

**Cost.** The first request of a `sendfile` takes a look in `/proc` (not measured). Reading ahead in a colleague's new version waits for its program to sleep, or to run for 20 ms. The open of such a version waits for others' cached reads of it.

**Since.** With [Silence needs proof](../silence-needs-proof.md), a whole copy is a load again, for all but a process that holds an older version, which must conflict. `in_turns::c26_shutil_*` tests it.
