# W71: an unlock passed the lock on without what was written through a mapping or a second open (partly fixed)

**How it showed.** Open, lock, map, store, unlock. The next holder read the old counter, and the file conflicted when the first program closed it. So it was if the program
locked one open of the file and wrote through another. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** An unlock saved only the locking handle, and only what the kernel had already sent.

**Fix.** Before an exclusive lock ends, the kernel writes back the pages of the opens that its process has of the file, and each that it still holds and has changed in place is saved.
Other programs' opens are left alone: they may be in mid-save.

**Tried, and undone.** At first a replacement through another open was saved too. An independent tester showed that this published half of one that had been handed to a child, and zeros for one that had only been sized.

**Left** (`known_bug_w71_*`). So the next holder finds the last save if such a replacement is still open, and its `close` can then conflict. Up to the unlock, its calls are those of a replacement that goes on afterwards.

**Test.** `writers::late_saves::w71_*`, which failed before.

**Limit.** Other files that are still open or mapped are not saved by an unlock, as before.

**Cost.** Such an unlock empties the kernel's cache of the file, if the program has it open to read and write. SQLite's locks are not affected.
