# W44: a lock that was renamed away or unlinked passed on before its saves

**How it showed.** After `mv d.lock d.gone`, `mv j.lock j.lock.old` or `rm` of a flocked file, a colleague took the lock and read the old content of a
file that was still uploading.

**Found by.** An independent tester of the core promises.

**Cause.** Only an unlock, or a deletion at a lock's name, waited for the saves in its folder.

**Fix.** Whatever empties a lock's name, or that of a file which is locked exclusively here, waits for them.

**Mended.** An independent tester found that renaming a colleague's `yarn.lock` then waited for held saves. A rename now does so only for a file that is locked here.

**Left.** So a lock file that is renamed away still passes a held save, as it did before this fix (`known_bug_w44_*`). It makes the same
calls as a `yarn.lock` that was written here, so waiting for the one brings back the wait for the other. The held save is kept either way.

**Test.** `locks::releases::w44_*` in the drive's rules, which both failed before.

**Cost.** Such a rename or deletion shows elsewhere only after those saves.
