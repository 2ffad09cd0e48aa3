# W65: a killed program whose main thread had left published its half

**How it showed.** On a mount that does not run as root, another user's program called `pthread_exit` in `main`. Its worker was killed in mid-replacement, and the half became the version.

**Found by.** An independent tester of real clients.

**Cause.** Such a mount took a main thread that no signal had ended as proof of a plain exit ([W41](W41-exit-from-a-second-thread.md)).

**Fix.** A pending SIGKILL or SIGTERM now counts first. Without one the save is provisional, and is taken back if the exit status, which Linux tells once the parent has waited, is a signal's.

**Test.** `cut_short::w65_*`, which fails on the build before.

**Limit.** As with W41, other signals are known only since Linux 6.15, only if the parent waits within two seconds, and only for the process that opened the file.

**Left, with no fix** (`cut_short::known_bug_w65_*`). Beyond that limit the half is still the version. All that such a mount may read is the same as when a threaded program calls `exit`
in `main` with its output open, which is how most end. Taking the doubt for a crash would keep every such output as unfinished before Linux 6.15. Nothing was tried in code. The last save stays in history.

**Cost.** On such a mount, when another user's threaded program exits with a replacement open, readers wait until its parent has waited, for two seconds at most.

**Ended.** A mount for several users must now run as root, and [the guesses are gone](../no-replacing-without-inspection.md). The tests above became `cut_short::inspection::w65_*`.
