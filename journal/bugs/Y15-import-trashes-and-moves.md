# Y15: `import` trashed and moved what was not its own

**Found by** independent tests and a review of release 1.

**Showed.** A second import trashed what had been cleared from a drop folder. It deleted a lock that a colleague had taken at an imported name, and renamed a colleague's own folder.
With the next disk in a bay inside the source, it trashed the last disk's files and replaced those of the same name. Each exited 0.

**Cause.** It took a path, or equal content, for the file that it had brought, and all empty files are equal. It took a missing file for a deletion unless it had a reason to doubt. It looked for another volume only at the source's top.

**Fix.**

- Nothing is trashed without `--confirm-deletions`. What has gone is named, and is remembered as having left, so another file of that name conflicts with it.
- Each row has the drive's file id, and only that file is moved, trashed or replaced. Rows of release 1 learn their ids from their versions. One that the drive has edited since stays unknown, so a move at the source leaves it where it is.
- Every volume in the source is checked as its top was. If no remembered file on it is as it was, its rows are forgotten.

**Wrong guess.** The first draft took away any marker that had gone from the source once something new arrived beside it. That would have trashed the hash list of a drop folder's last delivery.

**Cost.** A show that follows its source needs the switch. A drop folder's list of names grows until `--keep-deleted` is given.

**Test.** `import::catching_up::y15_*`.
