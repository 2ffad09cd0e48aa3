# W22: a deadlock of `fcntl` locks hung, and `F_GETLK` called a colleague's lock free

**Seen.** Two programs that waited for each other's bytes both hung. `F_GETLK` said `F_UNLCK` where `F_SETLK` would fail.

**Cause.** The mount keeps the locks itself, and neither looked for cycles nor asked the hub.

**Fix.** Each waiter is recorded, and one that would close a cycle, over any files, gets EDEADLK (`mount/src/volume/deadlocks.rs`). `F_GETLK` asks the hub
with the new `Query::Lock`, and reports the whole file, with no pid. SQLite's own bytes are answered locally, as it asks only about its journal's writer.

**Tests.** `lock_waits::l9_of_two_programs_that_wait_…` and `l9_asking_about_a_lock_finds_a_colleagues` fail on 87b3e4c.

**Left.** A cycle between machines is not detected.

**Cost.** `F_GETLK` takes a round trip, or three if the file is locked. FUSE does not tell open-file-description locks apart, so they too can get EDEADLK.

## Between machines, in release 2

**Fix.** A waiter tells the hub which locks cannot end while it waits: its own, and those of whoever waits for it on that machine. The hub
follows these from file to file, and refuses the waiter that closes a cycle (`ledger/src/apply/locks/waiters.rs`).

**Tried, on paper.** The hub's own leases are not enough. They belong to machines, and two machines can wait for each other through four
programs that are not stuck at all. Nor is a waiter's last request, as it may have been interrupted since. So every other member of a cycle must have
asked again after the last one began to wait.

**Tests.** `locks::waiting::w22_*`, and `lock_waits::w22_*`, which hangs on the build before.

**Cost.** EDEADLK came after 1.0 to 1.2 s, in four runs.

**Left.** Offline, nobody looks for cycles. A waiter names at most 1,024 locks, and a file remembers as many waiters. Past either, a cycle may only wait.

**What that broke (Z182).** A tester interrupted the waiter while the hub's answer was on its way, and the next caller on that desk got its EDEADLK. Any other
asker now asks again (`z182_*`).
