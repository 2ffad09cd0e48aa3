# D116: the waits for two slow peers added up

**Found by** `r7_a_room_reads_on_when_serving_peers_are_very_slow`, on an idle machine: a reader waited 257 ms, where 250 are allowed.

**Cause.** The log of searches now says how long a program waited. It showed up to four waits in a row: for the slow source's block, for that same machine's answer as keeper, for the other slow
machine's answer, and for its block. Each took 50 to 200 ms, because a slow machine still answers probes, and a full port makes the reader more patient with everyone.

**Options.** The second half of the test ran 14 at a time, with a lower limit to show the spread. A run ends at its first wait over that limit, which was 150 ms in the first row and 110 in the others, so those may hide a longer wait.

| Change | Runs | Waits over 150 ms | The longest, ms |
|---|---|---|---|
| None | 40 | 9 | 199, and 262 in 36 earlier runs |
| Read-ahead looks at its transfers every 100 ms, not 300 | 56 | 11 | 317 |
| That, and once a source has been slow, a keeper that was lately slow is hedged at once | 56 | 2 | 270 |
| Also any keeper that is late by the adaptive measure, without shunning it | 70 | 7 | 325 |
| Also any keeper that is 50 ms late. **Kept** | 56 | 2 | 355 |

**Wrong guess.** Read-ahead's slow tick seemed to be the cause, but this reader has no lead to lose. The quicker tick gained nothing alone, and the later rows were not tried without it.

**Left.** The usual wait is shorter, but the worst is not. About one run in sixty is still over 250 ms at 14 at a time, and no rate is known for an idle machine. In the 355 ms wait no source had been slow yet.
The search waited for a slow keeper, probably because a healthy peer's late answer had raised its patience. Hedging that sooner would undo [what protects a starved office](../crossing-once.md).
