# D21: three copies were not restored when machines joined

**Seen.** A repair in an office of one ended with one copy, which stayed one when five more machines started.

**Cause.** A join looked again only at unarchived blocks.

**Fix.** A keeper notes each block whose repair or warming ended short, unless for want of room. At a join it announces
those as losses, since the newcomer may be their keeper by then. Scheduling them itself would lose the note as slots changed
hands.

**Test.** `a_repair_that_ended_short_is_taken_up_as_machines_join_one_by_one` in `swarm`.

**Cost.** LAN traffic at a join, for those blocks only.

**Left.** The note is in memory. If that keeper restarts first, the copies are made at the next read or `warm`.
Test: `known_bug_D21_*`.
