# Z50: Restoring a folder freed a colleague's lock file

**Found by** a tester of release 2's fixes.

**How it showed.** A restore to a time or a snapshot trashed `cut.prlock`, as it did every newer file. A third person took it.

**Fix.** A restore of a folder removes no lock's name inside it. It restores all else, names the lock, and fails.

**Test.** `snapshots::z50_*`.

**Cost.** A newer `yarn.lock` stays too, until it is deleted by hand. An old lock file still comes back, with no holder.

## Trashed, and told

That fix weakened the promise that a restore trashes all else, and failed every restore of a folder with a newer `yarn.lock`.

A name cannot both go and keep others out, and nothing says whether a lock file is still held. Anyone may already delete one, so a restore does too, and what was wrong was the silence.

**Fix.** A restore's request says that it removes a lock's name, and the hub tells whoever made it, even if it is empty, a folder, or has been read (`tell_holder`).

**Test.** `truthful::restoring::z50_*`.

**Left.** Once it has gone, a third person can take the lock while its first holder has yet to read the notice.
