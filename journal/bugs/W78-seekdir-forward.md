# W78: `seekdir` forward failed after a `seekdir` back

**How it showed.** `readdir` then gave EINVAL, which many programs take for the end of the folder. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** Going back made the open folder forget its later offsets.

**Fix.** A name keeps its offset for as long as the folder is open. Only going back to the very start of over 262,144 names forgets them.

**Test.** `mounting::w78_*`, which failed before.

**Cost.** An open folder keeps a hash table of the names that it has listed, in place of a list.
