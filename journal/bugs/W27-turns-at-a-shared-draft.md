# W27: programs on one workstation that took turns under `flock` conflicted (rank 2)

**Seen.** Each opened the file, looked at its head, locked it, read it all and rewrote it. The file froze within a second.
87b3e4c did not have this.

**Cause.** An open's reads were measured against the file's size at the open, and only until they covered most of it. A turn
that had shrunk the file meanwhile made the whole read under the lock look like a peek.

**Fix.** When a read-write handle of a shared draft locks the whole file, its reads are counted afresh, and its cached pages are
dropped so that they are seen (`mount/src/volume/locks.rs`). A lock alone still counts as no read.

**Test.** `lock_waits::l9_a_program_that_peeks_then_locks_and_loads_…`, whose program conflicts on the build before.

**Left.** Such turns can still conflict, with both contents kept, if the lock is on another file, or a second handle does the writing
(`known_bug_w27_*`).

**Cost.** A shared file is read again after each whole-file lock.
