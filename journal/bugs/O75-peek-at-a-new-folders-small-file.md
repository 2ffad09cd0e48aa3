# O75: a peek at a small file in a colleague's new folder hid a stale save

**Seen.** Ann had read `d/f`. Bob replaced `d`, with a 16 KB `f`. A program with no base read one byte of it, and saved stale content. There was no conflict and no notice.

**Found by.** An independent tester of O72's fix.

**Cause.** `watch` did not look at a user's base in a former folder, so the kernel's read-ahead counted as the program's load.

**Fix.** Reads are followed exactly until the user has loaded the new file. Since O68's second fix that is because they are behind it, and the save conflicts.

**Test.** `swept::o75_*`.

**Cost.** Until then, each of those reads reaches the mount.
