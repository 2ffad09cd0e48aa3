# W71: an unlock passed the lock on without what was written through a mapping or a second open

**How it showed.** Open, lock, map, store, unlock. The next holder read the old counter, and the file conflicted when the first program closed it. So it was if the program
locked one open of the file and wrote through another. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** An unlock saved only the locking handle, and only what the kernel had already sent.

**Fix.** Before an exclusive lock ends, the kernel writes back the pages of the opens that its process has of the file, and each of those that has changes is saved. A replacement through another open
is saved only by an unlock that was asked for, since a `close` or an exit does not say that it is whole. Other programs' opens are left alone: they may be in mid-save.

**Test.** `writers::late_saves::w71_*`, which failed before.

**Limit.** Other files that are still open or mapped are not saved by an unlock, as before.

**Cost.** Such an unlock empties the kernel's cache of the file, if the program has it open to read and write. SQLite's locks are not affected.
