# W44: a lock that was renamed away or unlinked passed on before its saves

**How it showed.** After `mv d.lock d.gone`, `mv j.lock j.lock.old` or `rm` of a flocked file, a colleague took the lock and read the old content of a
file that was still uploading.

**Found by.** An independent tester of the core promises.

**Cause.** Only an unlock, or a deletion at a lock's name, waited for the saves in its folder.

**Fix.** Whatever empties a lock's name, or that of a file which is locked exclusively here, waits for them.

**Mended.** An independent tester found that renaming a colleague's `yarn.lock` then waited for held saves. The first mend let every rename of a lock file pass them,
which was less than the promise. Now a rename goes by the same rule as a removal: it waits for the held saves that were made since this workstation made that name. Nothing
was made under a colleague's lock, or under one that is not known to have been made here.

**Test.** `locks::releases::w44_*` in the drive's rules. The first and the last failed before.

**Cost.** Such a rename or deletion shows elsewhere only after those saves. A `yarn.lock` that was made here makes the same calls as a lock, so renaming it away
waits for a later held save beside it, as removing it does.
