# D62: one passing read error in `queue.db` passed for damage

**Found by.** An independent tester saw the false alarm at a start. The author of this fix found the rest while repeating that.

**Seen.** With one read of each thread failing, 8 of 40 sound small saves were renamed "damaged" and not sent, and their author was told to save them again.
At a start, one such error had the queue made again, with a `set-aside` folder that fails `sync`.

**Cause.** A read error is meant to be waited out for 15 s. But SQLite reports a page that the disk fails to read as corrupt, which was final.

**Fix.** While running, a corrupt page is waited out like a read error. A start checks the database once more before it salvages it.

**Tests.** `journal::damage_tests::a_save_in_a_page_that_makes_no_sense_*`, which was seen to fail. The start's second check has no test, as the suite cannot make one read fail.
Both were run with `strace -e inject=pread64:error=EIO:when=N` for six values of N. Before, two starts failed and four raised the alarm. Afterwards all were clean.

**Cost.** A save in a page that is really damaged is set aside 15 s later. A damaged queue is read once more at the start.
