# Z50: Restoring a folder freed a colleague's lock file

**Found by** a tester of release 2's fixes.

**How it showed.** A restore to a time or a snapshot trashed `cut.prlock`, as it did every newer file. A third person took it.

**Fix.** A restore of a folder removes no lock's name inside it. It restores all else, names the lock, and fails.

**Test.** Only the tester's script.

**Cost.** A newer `yarn.lock` stays too, until it is deleted by hand. An old lock file still comes back, with no holder.
