# H56: after several restores, two changes waited for each other for ever

**Found by.** The simulator, `crowded` 310153698, on the rules just after the fix for [H46](H46-marker-after-two-restores.md).

**Seen.** Two deletions that a workstation had to send again were never sent, and its queue never drained.

**Cause.** The second was a marker. One restore had decided it first, so the other now followed it. H46's fix ordered markers by first times, so the marker waited for the other too.
A wait for a workstation's own change had no end. This was read from the trace; the seed takes another course on later rules.

**Fix.** A change that has followed a later one of its own workstation counts at its present time. And the wait for that later one ends with `resend-wait-seconds`, whatever made the circle.

**Tests.** `restored_faults::h56_*`, which make the traces by hand. Both were seen to fail.

**Cost.** None.
