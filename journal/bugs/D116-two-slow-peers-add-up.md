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

**That was not enough.** The usual wait was shorter, but the worst was not. About one run in sixty was still over 250 ms at 14 at a time, and no rate is known for an idle machine. In the 355 ms wait no source had been slow yet.
The search waited for a slow keeper, probably because a healthy peer's late answer had raised its patience. Hedging that sooner would undo [what protects a starved office](../crossing-once.md).

## Bounding the whole wait

Each change above shortened one link of the chain. The log of another 44 runs showed two things.

- **A trickling peer was often never timed.** It is quiet at most looks, so each look sent it a plain probe, which any byte ends, and that kept the timed probe from being sent.
  Read-ahead then waited 300 to 460 ms for a keeper that was known to be slow. Now the first probe is the timed one, which costs no message.
- **Finding a peer slow takes 50 to 85 ms however it is done,** because a throttled peer is prompt until it first sends a block. So the peers must be tried together.

A search now *scrambles* once a program has waited 40 ms and a peer is late by the fixed measure, whatever patience the office has taught. It asks all its keepers at once, and fetches from up to three
holders. The wait is then one finding and one transfer. The store is asked no sooner. A machine may scramble needlessly four times, and then once in two seconds.

| The second half of the test, on twelve cores of its own, four or five at a time | Runs | Median of the longest waits, ms | Over 110 ms | The longest |
|---|---|---|---|---|
| Before | 20 | 99 | 6 | 161 |
| Both changes, and six scrambles that are never refunded | 20 | 81 | 0 | 105 |
| **Four, refunded when the peer was still late as the block came** | 40 | 85 | 1 | 126 |

The cost was measured with 16 readers on three busy cores, behind two trunks of 300 Mbit/s. Each row is six pairs of runs, the old build beside the new.

| Medians | Crossings of the busier trunk | Time over the floor | Copies pulled |
|---|---|---|---|
| Twelve scrambles, never refunded | 1.05, then 1.18 | 1.29, then 1.44 | 1.00 to 1.01 |
| **Four, refunded** | 1.05, then 1.09 | 1.37, then 1.26 | 1.00 to 1.01 |

At a load of 95 on shared cores, both builds waited over 250 ms in two or three runs of 32. In the new build's two, its log shows that the process itself had stood still.

**Left.** Scrambling does not hasten a second pull. At a load of 160, four at a time, the first half of this test and of `r7_*_cut_off` went over its limit of a second in 8 runs of 24, because busy processors make a machine
wait longer for a lost keeper. That was before it [stood in after 200 ms](../a-noisy-uplink.md). With that rule, on cores of their own, the two passed 24 runs of 24, and without it 23.
