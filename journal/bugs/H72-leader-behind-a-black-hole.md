# H72: a leader that received only small packets stopped every commit

**Found by.** An independent tester of network faults.

**Seen.** Behind an MTU black hole the leader kept its place, and no batch of saves reached it for as long as that lasted.

**Cause.** The answers to its heartbeats are small, so Raft saw nothing wrong.

**Fix.** Followers pad their pings to the leader to a full packet. A leader that gets none for ten seconds hands over.

**Test.** `hub_faults::h72_*`, which was seen to fail.

**Limit.** A black hole between the leader and only some workstations is not noticed. The same replica can be elected again, for another ten seconds.

**Cost.** 3 KB a second from each follower.

**Since.** It takes four seconds, and workstations notice a black hole too: see [health is progress](../health-is-progress.md).
