# O43: a slow save shows colleagues no file

**Seen.** A program renames `f` to `f~`, or unlinks it, and takes over two seconds to begin the new `f`. Until that is saved, colleagues find no
file there. They are promised the old content or the new. Nothing is lost, and the new `f` is judged by its base as usual.

**Cause.** A rename or an unlink waits two seconds to be sent. After that it goes alone.

**Test.** `backups::limit_o43_*` in the drive's rules.

**Why it is left.** Until the refill comes, the calls are those of a real deletion or rename, which must reach colleagues. So every wait has a
save that outlasts it. A longer wait would make that rarer, and delay every deletion by as much. [O31](O31-killed-between-steps.md)
is the same gap when the program dies in it.

**Tried, and undone.** The rename to a backup of a program that had read the file waited while that program lived, up to 30 seconds. Through mounts, a
slow save then showed no gap, kept its history, and survived a kill. But an independent tester showed what it did to renames that were meant: one
outlasted its reservation and was refused, markers came 30 seconds late, and a Ctrl-C long afterwards brought the old name back. Those are worse than the gap.

**Challenged again,** by a model that did not write the argument. Could colleagues be shown the old file for as long as the remover lives? A file manager lives for days, and its deletions must show. Could only listed editors get that? They delete and rename for good too, and the trial above was already limited to programs that had read the file. It holds.

**Now a limit in the manual.** `like_a_local_disk::limit_o43_*` shows a colleague the same gap on a local disk and on the drive, where the history also goes on.
