# W45: a lock that was taken offline never reached the hub

**How it showed.** A job took `flock` during a three-second cut. Long after, with both machines online, a colleague got the same lock. Nobody was told.

**Found by.** An independent tester of the core promises. The author of the fix found the same for a new file that is written before it is locked.

**Cause.** A lock that was granted without the hub was recorded nowhere in the drive.

**Fix.** Such locks are kept as owed, and asked for once the hub is back and has the file (`locks/owed.rs`). If a colleague was first, the holder is told.

**Test.** `locks::w45_*` in the drive's rules. The two about being offline failed before.

**Left.** Until its first save, a new file that has been written is unknown to the hub, so a colleague can make and lock one of that name (`known_bug_w45_*`). Their saves conflict.
Claiming the name with an empty version, as for a blank file, would show colleagues an empty file in the place of every new one that is written under a lock.
