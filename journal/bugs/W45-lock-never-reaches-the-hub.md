# W45: a lock that was taken offline never reached the hub

**How it showed.** A job took `flock` during a three-second cut. Long after, with both machines online, a colleague got the same lock. Nobody was told.

**Found by.** An independent tester of the core promises. The author of the fix found the same for a new file that is written before it is locked.

**Cause.** A lock that was granted without the hub was recorded nowhere in the drive.

**Fix.** Such locks are kept as owed, and asked for once the hub is back and has the file (`locks/owed.rs`). If a colleague was first, the holder is told.

**A new file.** Until its first save the hub did not know it, so a colleague could make and lock one of that name. A lock now claims the name with an empty version, as it does for a
blank file, and what was written stays unsaved. Saving that instead would show half a file, and make `LOCK_NB` wait for the store. A writer that had read an older file there keeps its base.

**Test.** `locks::w45_*` in the drive's rules and in the studio. The two about being offline, and the studio's, failed before.

**Cost.** Colleagues find such a file empty until its first save, as they do when the lock comes first, and its history has that empty version.
