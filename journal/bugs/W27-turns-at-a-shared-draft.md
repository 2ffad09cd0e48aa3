# W27: programs on one workstation that took turns under `flock` conflicted (rank 2)

**Seen.** Each opened the file, looked at its head, locked it, read it all and rewrote it. The file froze within a second.
87b3e4c did not have this.

**Cause.** An open's reads were measured against the file's size at the open, and only until they covered most of it. A turn
that had shrunk the file meanwhile made the whole read under the lock look like a peek.

**Fix.** Each save of a shared draft is a version with its own size, so an open's reads are counted afresh after it (`follow_saves` in
`mount/src/volume/loading.rs`). Only a load counts then, as a peek is no news to a program that sees the others' writes. When a handle locks the
whole file, its cached pages are also dropped, so that its reads are seen. A lock alone still counts as no read.

**Tried.** At first only that lock began a new count. Turns still conflicted under a lock on another file, or if a second handle did the writing.

**Tests.** `lock_waits::l9_a_program_that_peeks_then_locks_and_loads_…` and `lock_waits::w27_*`.

**Cost.** A shared file is read again after each whole-file lock, and each read of a shared draft takes the drive's lock.
