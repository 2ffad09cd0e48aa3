# W43: a locked file that its holders remove ended in a conflict

**How it showed.** Two workstations looped on `open(O_CREAT)`, `flock`, check the inode, work, `unlink`, `close`. Within a dozen turns two empty files
conflicted, and every later `open` gave EBUSY.

**Found by.** An independent tester of the core promises.

**Cause.** The unlink waited two seconds for a refill, so its program's next `open` took it back, though the lock had passed on. And a new file kept
whatever base its program had at that name. With one, it was not claimed on the hub, so it was not locked there either. The seeded test found two holders that way.

**Fix.** An unlink by a file's exclusive holder is final, and is sent at once. A file that is locked while new and blank claims its name afresh, unless
its program has read a file there.

**Test.** `locks::removed::w43_*` in the drive's rules: seeded turns, with and without a pid in the file. It failed on about one seed in six, and now passes 3,000.

**Cost.** A program that saves by unlinking and recreating the very file that it has locked leaves the name empty in between.
