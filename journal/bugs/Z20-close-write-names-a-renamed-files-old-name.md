# Z20: CLOSE_WRITE names the old name of a file that was renamed while open (rank 2)

**Found by** an independent tester, on release 1. **It is open, and no fix has been tried.**

A file that has a version (an earlier save, or one `fsync`) is open to write, and another process on that desk renames it, as when a log or a take is rotated.
At its close, a watcher of the folder on that desk hears `MODIFY` and `CLOSE_WRITE` for the **old** name, and nothing for the file. A hot folder therefore takes the file at `MOVED_TO`, half written, and never hears of its last save.
If the old name has been filled again, it is told that that file is whole. `/proc/self/fd` shows `old (deleted)`. Watchers on other desks hear it rightly.

- **Promise:** semantics.md Watching ("A file is whole at its `CLOSE_WRITE`", "Watch its folder instead").
- **Trigger:** plain use, one desk, no fault. A rename by the writer itself, or of a new file that was never saved, is right.
- **Cause (by reading):** `mv`'s lookup gets the inode of the last save (`mount/src/volume/names.rs`, `look_up`), so the kernel unhashes the writer's dentry, and the rename moves another one. The writer's events keep its dentry's name. `add_own_save` (`echo/mod.rs`) tells only watchers of the file's other inodes.
- **Fix:** when a draft whose writer's inode was not the one renamed is saved, echo the save at its present name.
- **Shown:** 2 of 2 runs, and four times by hand or by a random test. `--control` does the same on a local disk, and passes.
