# Z50: Restoring a folder freed a colleague's lock file

**Found by** a tester of release 2's fixes.

**How it showed.** A restore to a time or a snapshot trashed `cut.prlock`, as it did every newer file. A third person took it.

**Fix.** A restore of a folder removes no lock's name inside it. It restores all else, names the lock, and fails.

**Test.** `snapshots::z50_*`.

**Cost.** A newer `yarn.lock` stays too, until it is deleted by hand. An old lock file still comes back, with no holder.

## Trashing it and telling was tried, and undone

That fix narrows the promise that a restore trashes all else, and fails every restore of a folder with a newer `yarn.lock`. A name cannot both go and keep others out, and nothing says whether a lock file is still held.

For a while a restore therefore trashed locks again, and the hub told whoever had made each (`a6828bac`). But a third person could then take the lock before its holder had read the notice, and a notice is no fix for two holders.
A restore that fails and names the lock loses nothing, and one that exits 0 has still trashed all else. So the first fix stands.
