# Z20: CLOSE_WRITE names the old name of a file that was renamed while open

A tester found it. A file that had a version was open to write, and another program renamed it. Watchers on that workstation heard its `CLOSE_WRITE` at the old name, and none at the new one.

**Cause.** The renamer is shown the last save, which is another inode. So Linux takes the name from the writer's inode before the rename, and goes on reporting the writer under it.

**Fix.** When such a writer has gone, its save is echoed at the file's present name.

**Test.** `unnoticed::k12_z20_*`.

**Left.** The events at the old name still come, since Linux raises them without asking the mount. Showing the renamer the writer's inode would end that, but a lookup does not say that a rename follows, and every other program would then see unsaved bytes.
