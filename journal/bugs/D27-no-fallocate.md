# D27: no start on a file system without fallocate

**Seen.** On ext3 the mount would not start, and said that it could not read the queue.

**Cause.** Reserving the journal's room passed EOPNOTSUPP on.

**Fix.** There the room is taken by appending zeros, which neither SQLite nor the log minds.

**Test.** `queue_faults::a_workstation_runs_on_a_file_system_without_fallocate`.

**Cost.** The room is written, not only reserved.
