# T55: restoring a folder leaves out empty files and backups that were never sent

**Found by.** An earlier check of the commands, as a lead. It was reproduced on real processes.

**Seen.** Offline, a folder was made, filled and deleted. `rushes restore` brought it back without its empty files, and without `h.bak`, which a save had renamed `h` to.
No content is lost: the backup's is in the history of `h`.

**Cause.** Such a file that is deleted before it is sent leaves the queue with no trace.

**Tried.** Sending every empty file that has neither a temporary name nor a lock's. The drive's quick tests passed with that. It was not kept: the file is then made on the hub and deleted again,
so a `DONE` that was withdrawn offline would show to colleagues for a moment, and could start their jobs. Sending it straight to the trash would avoid that, but a folder's restore takes only deletions with ids from its own deletion on,
and such a save has an earlier one.

**Fix.** The deletion queues a new save straight to the trash, whose id is therefore within the folder's. Locks, temporary names and local files still leave no trace.

**Cost.** A program that removes its last backup at each save puts each in the trash offline too, as it does online.

**Test.** `commands::t55_*` in the studio's.
