# H10: a replica put back to its first day started a second hub

**How it showed.** A copy of hub-1 from when it was the only voter started before the others, served old versions and granted a reservation twice. The
others then waited for ever.

**Cause.** A lone voter has no other voter to ask. What it then logged used terms and indexes that the real hub had used too.

**Fix.** The standing of [H9](H9-old-replicas-go-on-serving.md) names the voters. A lone voter asks the stores before it starts, and hears every
caller. Shown a later membership with other voters, it restarts, moves its files to `replica/set-aside`, and rejoins with nothing. It still counts as
a voter, so a majority that needs it can form. `override --alone` takes those files back if they are all there is.

**Test.** The three tests of a founder's disk in `hub_faults::outdated`.

**Cost.** A lone voter starts up to a second later if a store is silent. Until it meets a machine that knows better it serves; workstations resubmit
what it confirmed. `known_bug_h9_h10_*` shows it.

**Why no fix exists.** The disk is byte for byte that of a studio that still has one replica, and has just lost power. If each machine that it reaches is also as it was on that day, nothing differs, and
that studio must come back with no operator (P57) and no store. Waiting for one witness first was worked through, and adds nothing: every workstation already shows its standing before it is served, so the one that
asks is the witness. It would only stop commands at the replica itself, which are the way to replace a lost store. Waiting for every member would let one dead laptop stop each restart.

**Reviewed** by someone who did not write the argument. It holds, on its one premise: that a lone replica must serve with no store. Asking the bucket as well as the stores adds nothing,
because a store that answers has already told it. Marking the disk when a second voter joins cannot reach a copy that was taken before.

**Since [the log is in the bucket](../one-way-to-recover.md).** An outdated replica can confirm nothing, since the next number in the bucket's log is taken. It can still serve old listings until it reaches a store. Tests: `hub_faults::outdated`.

## Answering nothing until the bucket has vouched

**Problem.** The premise above, that a lone replica must serve with no store, let an old disk give old history to a user whose access had been withdrawn. Nothing can commit without the bucket anyway, so the premise is given up.

**Fix.** A replica is in *doubt* from its start, and after it has stood still for 3.5 s (`hub/src/replica/vouching.rs`). The leader's witness settles that by reading the log to its end. Any other replica asks its fellows, and takes the word of one that is
settled, once Raft has brought it all that the other shows. Until then the service answers stores, `status`, and the invitation and join of a store (`service/unvouched.rs`). A hub with no bucket yet is settled once it has caught up.
This replaced the lone replica's trial append at a workstation's first `catch_up`.

| Option | Why not |
|---|---|
| Make the doubt one more reason for the replica to wait | Stores are then turned away too, and a new store needs the hub to claim its bucket |
| Count an append as the proof | A full bucket could never vouch |
| Compare with the highest segment in a listing | An outdated hub can leave a stray segment beyond a gap, which would fence the right one at each start |
| Carry the word in the leader's heartbeats | One can wait in a socket through the freeze. And a restarted leader must be able to take a follower's word |
| Let an admin's workstation invite the store | The old disk may take a revoked laptop for an admin's |

**Tests.** `hub_faults::outdated::h10_*` and `h9_a_replica_that_was_frozen_answers_*`. `witness::a_change_shows_nowhere_*` in the hub's service tests restarts each replica in turn with the bucket away, so it needs the fellows' word.

**Cost.** Two reads of the bucket at each start. If every replica restarts during an outage of the bucket, listings and locks stop too, and so does `admin revoke`.

**Left.** A running majority that is cut off from the stores serves as in any outage. A store's invitation that was open on the old disk can be used until the bucket answers.
