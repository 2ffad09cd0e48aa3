# D21: three copies were not restored when machines joined

**Seen.** A repair in an office of one ended with one copy, which stayed one when five more machines started.

**Cause.** A join looked again only at unarchived blocks.

**Fix.** A keeper notes each block whose repair has begun, or whose warming ended short, until it has three copies or the office
has no room. At a join it announces those as losses, since the newcomer may be their keeper by then. It keeps the list in
`cache/owed`, and announces it again after a restart, or after it was given up for dead.

**What failed.** At first the list was only in memory. Repairing every block with too few copies whenever an office grows to three
was ruled out: each morning the first machine would copy its whole cache to the next two.

**Test.** `a_repair_that_ended_short_*` in `swarm`, and `stores::false_comfort::copies_that_a_lone_machine_could_not_repair_*`.

**Cost.** LAN traffic at a join, for those blocks only. That includes what an office's last machines could not repair in the
evening, once they start again. While any is owed, a keeper goes through its records every second, or
for a twentieth of its time at most. A crash within that time of a loss forgets it.
