# W26: connections on several machines refused each other until they timed out (rank 2)

**Seen.** `databases::seeded` on three workstations spent minutes in one round, on an idle machine.

**Cause.** SQLite locks to read, and then to write. Each machine's shared lock refused the others' exclusive one. All let go, slept
100 ms and tried again, in step. On a local disk the first writer's claim is granted beside readers, so one always wins.

**Fix.** For a second after such a refusal, that connection asks the hub for the exclusive lock from its first request
(`mount/src/volume/locks.rs`). Those who wait then hold nothing.

**Test.** `lock_waits::l9_of_two_connections_that_try_to_write_in_step_one_gets_its_turn` failed before. The seeded test takes 10 to 20 seconds.

**Cost.** In that second, the connection's reads are refused too while a colleague is reading.
