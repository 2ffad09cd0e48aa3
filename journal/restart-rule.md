# The restart rule

## The problem

Raft assumes that a voter remembers what it synced. A replica whose virtual machine was rolled back,
or whose folder came out of a backup, does not, and looks healthy. It can vote twice in a term, or
help elect a leader that lacks an entry it acknowledged. openraft 0.10.2 leaves this to its user: in
`progress/entry/update.rs` a follower's lost entries trip only a `debug_assert!`, and otherwise stay
counted as replicated.

Nothing on the disk can say that the disk is current, not even a mark left by a clean shutdown,
since a copy has the mark too. So every start is treated as an old disk.

## The first sketch, and what was wrong with it

The sketch: stay out until a leader, confirmed by a majority's heartbeats, has caught the replica
up; or until every other voter has reported its vote and last log id. Working through five replicas
and membership changes on paper gave three holes. Each is kept in
`crates/hub/tests/restart_model.rs` as a planted rule that the checker must catch.

| Rule | How it loses a commit | Fix |
|---|---|---|
| Trust the disk | R acknowledges an entry, forgets it, and elects a replica that never had it | The rule |
| Confirm the leader by heartbeats | Five replicas. R votes for B and forgets. The old leader is confirmed by two others and takes R back. One of those two now votes for B, who wins with R's forgotten vote, while R helps the old leader commit | The leader commits a new entry without R. The majority that has it refuses B's shorter log |
| Ask every voter once | Five replicas, two old disks. R acknowledged e and forgot. S answers R, then acknowledges e, which commits. The leader loses its own disk, then answers R. Nobody has mentioned e | Ask twice |
| Ask the current voters | A replica that has just been removed, and so is not asked, holds R's forgotten vote | A replica that its own log has removed asks for no votes. So that this cannot stall the hub, a leader hands over before it is removed |

Considered instead of the committed entry: have every vote carry the incarnations that its sender
knows of, so that a candidate can discard stale votes; or bound how long a candidacy lasts. The
first needs changes inside openraft's vote counting. The second makes safety depend on clocks.

## What is checked

The model is Raft with joint consensus around the shipped `Survey` and `Floor`. A disk may go back
to any prefix of its log. Every search is exhaustive within its bounds: one or two elections, at
most one write besides leaders' own entries, and one restart for each replica.

| Scenario | States |
|---|---|
| Three replicas, a follower's or the leader's old disk | 57,000 each |
| Three, all restart, any one old disk | 650,000 to 810,000 |
| Three, two restart, the third declared lost | 1.0 to 1.1 million |
| Five, one old disk | 440,000 |
| Five, two old disks, by survey, by leader, or by either | 650,000, 790,000 and 89,000 |
| Replacing one of three, any one old disk | 180,000 to 2.4 million |
| Growing from three to five, one old disk | 4.7 million |

With answers in any order, the searches with two old disks or a membership change had not ended
after 37 s, so those fix the order; some also fix who may stand. The model does not cover snapshots, leadership transfer, or a
replica that restarts twice. For liveness it shows
only that recovery is reachable; `hub_faults.rs` tests it with real processes.

## Choices in the code

- Raft is not started at all while a replica waits, so there is no gate to forget on a new message.
- `allow_log_reversion` is on for good, where the sketch had `allow_next_revert` for each return. A
  replica that comes back by survey never talks to the leader first, and a missed call would leave
  it stuck. Every return passes the rule, so the two are equally safe.
- A surveyed floor can be an entry that a leader had sent but not synced, and then lost. No candidate
  could reach it. So a replica that is below such a floor, and hears no leader, surveys again.
- The override was first a file in the data folder. A mistyped or needless one would have lain there
  until some later restart, so it became a request to the waiting process, which checks the names.

## The price

With one of three replicas down, restarting another stops the hub, where plain Raft would go on.
`rushes admin status` says whom it waits for.
