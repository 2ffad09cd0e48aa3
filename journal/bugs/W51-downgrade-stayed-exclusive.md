# W51: a lock that was made shared stayed exclusive for colleagues

**How it showed.** Ann turns her exclusive lock into a shared one. Bob's shared lock gets EAGAIN for as long as she holds it.

**Found by.** An independent tester of the promises.

**Cause.** The workstation asked the hub only for stronger locks.

**Fix.** Once only shared locks are left on a file, the hub is told, after the saves that a release would wait for. Until that request leaves, the
lock can be made exclusive again at once. SQLite's locks are left alone: it lets go just after, and a logged database needs the file under a shared lock.

**Test.** `lock_waits::w51_*`, both of which failed before.
