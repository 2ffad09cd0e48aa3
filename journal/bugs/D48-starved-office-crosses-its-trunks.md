# D48: on starved processors, blocks cross an office's trunks too often (open)

**Found by.** `uneven::an_office_learns_its_switches_*`, with 16 workstations on two busy cores. It fails about one run in 18.

**Seen.** A block enters a switch more than twice on average. No bytes are wrong, and none are lost.

**Cause.** Fast ports are called slow for a second or two, and nearly every ask is hedged, because its keeper is waiting for a processor.

**Tried.** Groups that recur exactly now stand, which ended a third cause. More patience while a machine's timers run late did not help, and was not kept.
[The runs are here](../crossing-once.md#traced-again).

**Test.** None is expected to fail. It takes a scheduler's delays across 16 processes, and no way was found to make those certain.
Stopping a third of the machines at a time, for 250 ms each, gave 1.6 crossings in three runs with the switches named, which is within the limit.
