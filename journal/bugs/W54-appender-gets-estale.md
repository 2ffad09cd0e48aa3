# W54: open, lock, append could give ESTALE

**How it showed.** Nine appenders on three workstations got ESTALE 3 times in 4,260 turns. One also got it just after another program there had closed the log,
and always while another had it open to update.

**Found by.** An independent tester of the core promises.

**Cause.** A draft moves to the newest version only if none of its handles could tell, and that counted those whose release had yet to come. By reading, it also gave up if another
program's `close` held the draft just then, or if its last save had been committed before the mount noted which version that was.

**Fix.** The lock waits up to three seconds for closed handles. It takes the draft's turn instead of trying for it, and no longer needs that note.

**Test.** `locks::w54_*`, which failed before. The other two causes were not reproduced. The tester's load then gave no ESTALE in 3,653 turns.

**Left** (`known_bug_w54_*`). Beside a live handle that can read the draft, the lock still fails with ESTALE, as `locks::l9_only_an_appending_handle_*` requires, and the manual now says so. The two share one
inode, with one size and one page cache. Moving both would change the bytes under the reader. Moving one would give the appender the old size from `fstat`.

These ways round were worked out on paper, and none was built:

| Idea | Why it fails |
|---|---|
| Move both, if the other has read nothing | It may have taken the size from the kernel's cache, unseen. It would then read that much of another version, or write at that offset |
| Give the appender a new draft at the same inode, and answer `fstat` by who asks | The request names no descriptor, so one process with both opens gets a wrong size for one. A smaller size also cuts the other's mapping |
| Give appenders an inode of their own from the start | The kernel keeps two inodes' pages and sizes apart, so a mapping would miss their lines on one workstation, where nothing is wrong today |

Each puts a silent wrong answer in the place of an error that opening the file again mends.

A tester once noted ESTALE from an outdated program's unlink, create and lock. It did not recur in 24 tries, with and without the colleague's save having been heard of.
