# W72: a renamed file's ctime changed again a moment later

**How it showed.** A note said that `tar` had reported "file changed as we read it". `tar` over 13 kinds of fresh tree did not repeat that. But comparing every file's attributes before and after
a commit, for 25 kinds of change, showed a ctime that moved with no call: after a rename over another file, and at a backup. That is what `tar` compares.

**Found by.** A note with no script, which the fixer of the writers' bugs followed up. It may have had another cause.

**Cause.** Such a rename gives the content a new version number. The kernel's inode still had the old one, and so kept its old ctime until the name was looked up again.
A rename that a refill turned into a copy also took the time of the refill.

**Fix.** An inode takes its name's ctime while their modification times agree. The copy keeps the rename's time.

**Test.** `writers::w72_*`, which failed before.
