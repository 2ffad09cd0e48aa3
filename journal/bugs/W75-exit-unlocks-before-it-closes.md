# W75: an exit passed an `fcntl` lock on before saving what was written under it

**How it showed.** A program locked `guard`, appended to `log`, and exited with both open. The next holder found no line, and the log conflicted. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** An exit closes descriptors by number, and the first `close` ended the lock. A `flock` ends only after all of them.

**Fix.** When an exit is about to end an exclusive `fcntl` lock, the mount first flushes the other files that the process has opened and written. Each is judged as its own flush will be,
so a killed replacement stays unfinished. SQLite's files are left to their own rules.

**Test.** `writers::late_saves::w75_*`, which failed before.

**Cost.** One look at the process when a `close` ends such a lock, and a second flush of each of those files.

**Mended.** An independent tester showed that the second flush undid [W41](W41-exit-from-a-second-thread.md)'s fix, as a duplicate descriptor always had. A death is now recorded once (`cut_short::w75_*`).

**Limit.** On a mount that does not run as root, how another user's threaded program ended is known only after its exit. So its lock still passes on before a replacement that it left open, which can then conflict (`cut_short::known_bug_w75_*`).
The exit status comes only after the flush that must end the lock has been answered. Keeping the lock from colleagues until the release was not tried.

**Ended.** A mount for several users must now run as root, and [the guesses are gone](../no-replacing-without-inspection.md). The tests above became `cut_short::inspection::w75_*`.
