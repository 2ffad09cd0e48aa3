# W100: a recording that syncs never caught up after an outage

**Found by** an independent test of the write path.

**Showed.** A minute after a 15 s outage, readers were 35 to 40 s behind.

**Cause.** A receipt's base was whichever save had been sealed last. In a backlog that is an old checkpoint, whose row has gone by the time the hub looks. Each refusal rested for a second.

**Fix.** The base is the save before it.

**Test.** `w100_*` in the workstation's `publish` checks the choice of base, in a function that came with the fix. The case that showed the bug now ends with no lag; no test here repeats it, as it is timed.
