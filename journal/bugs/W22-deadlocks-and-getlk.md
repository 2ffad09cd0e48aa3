# W22: a deadlock of `fcntl` locks hung, and `F_GETLK` called a colleague's lock free

**Seen.** Two programs that waited for each other's bytes both hung. `F_GETLK` said `F_UNLCK` where `F_SETLK` would fail.

**Cause.** The mount keeps the locks itself, and neither looked for cycles nor asked the hub.

**Fix.** Each waiter is recorded, and one that would close a cycle, over any files, gets EDEADLK (`mount/src/volume/deadlocks.rs`). `F_GETLK` asks the hub
with the new `Query::Lock`, and reports the whole file, with no pid. SQLite's own bytes are answered locally, as it asks only about its journal's writer.

**Tests.** `lock_waits::l9_of_two_programs_that_wait_…` and `l9_asking_about_a_lock_finds_a_colleagues` fail on 87b3e4c.

**Left.** A cycle between machines is not detected.

**Cost.** `F_GETLK` takes a round trip, or three if the file is locked. FUSE does not tell open-file-description locks apart, so they too can get EDEADLK.
