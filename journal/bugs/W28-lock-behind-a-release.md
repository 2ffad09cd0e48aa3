# W28: a lock that must not block was refused by a handle that had been closed (rank 3)

**Seen.** `locks::l9_a_reader_can_lock_a_file_whose_last_writer_has_only_just_closed` got EAGAIN once, under load.

**Cause.** Found by reading. The call waited for the closed handle's release only once, and any other handle's release ended that wait.
Nor did 50 ms always cover a release that had begun. That run also had other tests in its process, and a child that one of them forks
holds such a lock until it starts its program, as on a local disk.

**Fix.** The wait lasts until its deadline, which is 3 seconds once the release has begun (`mount/src/volume/locks.rs`).

**Test.** The same one. It failed three more times under load, with no record of how it was run. On two busy cores, beside the ten other `locks::l9_*`, it fails 4 times in 4 under `cargo test`,
and passes 4 in 4 under nextest, which gives each test a process. Alone it passed 11 in 11 there. So the forked children are the cause that shows, and CI is not exposed to it.

**Limit.** A release that the mount has not begun within 50 ms cannot be told from a duplicate that is still open. That was not seen.

**Cost.** None.
