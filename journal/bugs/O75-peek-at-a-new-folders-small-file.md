# O75: a peek at a small file in a colleague's new folder hides a stale save (open)

**Seen.** Ann had read `d/f`. Bob replaced `d`, with a 16 KB `f`. A program with no base read one byte of it, and saved stale content. There was no conflict and no notice.

**Found by.** An independent tester of O72's fix.

**Cause.** `watch` does not look at a user's base in a former folder, so the kernel's read-ahead counts as the program's load.

**Test.** `swept::known_bug_o75_*`.
