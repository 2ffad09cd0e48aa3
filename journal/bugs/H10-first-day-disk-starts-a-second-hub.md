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
