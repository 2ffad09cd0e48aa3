# D48: on starved processors, blocks cross an office's trunks too often

**Found by.** `uneven::an_office_learns_its_switches_*`, with 16 workstations on two busy cores. It fails about one run in 18.

**Seen.** A block enters a switch more than twice on average. No bytes are wrong, and none are lost.

**Cause.** Fast ports are called slow for a second or two, and nearly every ask is hedged, because its keeper is waiting for a processor.

**Tried.** Groups that recur exactly now stand, which ended a third cause. More patience while a machine's timers run late did not help, and was not kept.
[The runs are here](../crossing-once.md#traced-again).

**Test.** None is expected to fail. It takes a scheduler's delays across 16 processes, and no way was found to make those certain.
Stopping a third of the machines at a time, for 250 ms each, gave 1.6 crossings in three runs with the switches named, which is within the limit.

## Traced on a machine with a load of 130 to 260

`a_block_crosses_*` failed 6 runs of 10 there. The logs name the step before each transfer over a trunk. In a calm run, 87 of 89 followed a first ask.
In failing runs there were about 300, and 20,000 to 50,000 hedged asks. A search waits seconds for the uplink, and every 50 ms of silence in that time moved it on for good:
to the next keeper, then the next, then a canvass. Each of those names a source without knowing of the others' transfers.

**Wrong guess.** That reading ahead was hedged needlessly. Nearly all of these searches have a program waiting.

**Fix.** A machine times the answers to its probes (`swarm/src/rules/lateness.rs`). While more than half of its office has lately been late, a peer is slow only after three times what those took,
up to 0.8 s, and overdue after twice that. Dead peers give no answer and a minority cannot move the figure, so a calm office hedges at 50 ms as before.
The earlier attempt lengthened only the overdue time, which is why its runs still failed on crossings.

Each row is six runs, each started beside a run of the old build.

| Build | Failed | The old build failed | Hedged asks | Transfers over a trunk, for 88 blocks |
|---|---|---|---|---|
| Only the slow time grows, to 0.3 s | 3, all on the uplink's copies | 6 | 330 to 8,300 | 154 to 299 |
| The overdue time grows too | 0 | 5 | 110 to 690 | 122 to 177 |

**Tests.** `rules::lateness::tests`, and the unchanged `uneven::`.

**Cost.** While most of an office is starved, a dead keeper is hedged after up to 0.8 s and replaced after up to 1.6 s.

**Left.** Fast ports are still called slow now and then. Nothing is known of a crowd's first answers, so its first asks are hedged as before.

With the fix, both `uneven::` crossing tests then passed 12 runs of 12. The tests of a room that reads on past frozen or very slow peers allow a wait of a second, and fail at such loads on either build:
3 of 8 before, and 4 of 8 after. The frozen one failed only after, in 2 runs of 5 against none of 4, which may be the longer patience.
