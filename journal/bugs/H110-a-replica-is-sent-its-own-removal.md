# H110: a replica that was sent its own removal stopped every election

**How it showed.** `h40_a_replacement_outlives_the_leader_at_any_step_if_that_is_the_only_loss` timed out once in CI, waiting for a leader.
96 runs on a busy machine all passed, so the cause was found by reading openraft.

**Cause.** A leader logs the entry that removes a voter, and then closes its stream to that voter. Entries are sent as soon as they are logged, so the
stream can send that one first. If the leader then dies before another replica has it, the removed replica has the longest log, and stands in no election.
The others still need its vote, under the joint membership, and it gives none to a shorter log. Nothing is lost, but nothing commits until the old leader is back.

**Options.** Letting a removed replica stand until its removal commits is Raft's own answer. Here no survey asks a removed replica, so it must hold no votes.
Having the receiver refuse needs its own view of the membership, which can lag. The leader's view cannot be too new, so the leader decides.

**Fix.** A leader never sends a replica its latest membership if that does not name it. Older ones go, as a newcomer needs them.

**Test.** That test now makes the send that the stream may make. It then failed as it did in CI, and passes with the fix.
CI's log does not say what each replica held, so the link is inferred. The fixture now prints that.
