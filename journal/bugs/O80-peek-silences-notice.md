# O80: a peek at a small file silences the notice of a stale save (open)

**Seen.** Ann ran `cat f` before and after Bob saved it. A program with no base then read one byte, and saved stale content.
Bob was not told. He is without the peek, or if the file is large (170 KB).

**Found by.** An independent tester of the fixes.

**Cause.** `watch` does not measure reads exactly once the user's base is current, so the kernel's read-ahead probably counts as the program's load,
as in O75. No fix has been tried.

**Test.** `telling::known_bug_o80_*`. It shows the inexact watch, since the rules have no read-ahead.
