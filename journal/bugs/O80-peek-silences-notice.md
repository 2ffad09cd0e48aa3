# O80: a peek at a small file silences the notice of a stale save

**Seen.** Ann ran `cat f` before and after Bob saved it. A program with no base then read one byte, and saved stale content.
Bob was not told. He is without the peek, or if the file is large (170 KB).

**Found by.** An independent tester of the fixes.

**Cause.** `watch` did not measure reads exactly once the user's base was current, so the kernel's read-ahead counted as the program's load, as in O75.

**Fix.** While a user's base rests on one program's load, the reads of the others are measured until each has loaded that version.

**Test.** `telling::o80_*`. It shows the watch, since the rules have no read-ahead.

**Cost.** Those reads bypass the page cache. They already began with an empty one.
