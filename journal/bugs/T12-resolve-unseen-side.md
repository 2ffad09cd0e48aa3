# T12: `resolve` discarded a side that nobody saw

**Seen.** `--keep FILE` named a side that its author had since carried on, and the later save went to history.

**Cause.** A resolve covered whatever the hub had at that moment, and the old side passed for a merged file.

**Fix.** The workstation remembers the sides that `rushes conflicts` last showed. Any resolve is refused if another machine's
has arrived since, and a superseded side is never taken for a merged file.

**A restart** forgot the listing. It is now in the queue's database before `conflicts` answers, unless the disk is full.

**A folder.** `resolve FOLDER` covered conflicts that had begun since the listing. A listed folder is now remembered too, and
resolving it, or one inside, leaves those open.

**No listing.** The user may have seen the sides in their folder, so those count that the hub had as the command began. It used to
cover any that came while it waited for an upload.

**A later conflict.** The listing was first dropped when the file's version changed. So if a colleague resolved it and another
conflict opened, that one was resolved unseen. A listing now holds until this workstation lists or resolves the file again.

**Test.** `truthful::c17_*` and `truthful::unseen_sides::*`.

**Cost.** A sync for each listing that shows something new, and one more query for each resolve.
