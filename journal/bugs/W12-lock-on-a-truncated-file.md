# W12: `flock 9 9>file` did not protect, and two machines could hold it at once

**Seen.** Counters under such a lock ended wrong and in conflict. Without `O_TRUNC` they were exact.

**Cause.** A lock request waited only for the last operation on its file. The open's change of time was one, and goes by name, so it
and the new request passed the earlier release, which was waiting for saves. That release then ended the new grant.

**Fix.** Three things, each enough for this case. A release that has not left is taken back. A request follows the last request on its
file, whatever lies between (`queue/sending/releases.rs`). And the hub records which request it granted, and a release ends only a grant
that the same run of the workstation asked for before it.

**Tests.** In the drive's `locks::releases`, `l9_a_release_that_waits_for_saves_…` and `l9_a_release_that_arrives_after_…`.

**Cost.** A lease's row has one more field. Rows without it are released as before.
