# D37: two very slow peers are waited out in turn

**Seen.** `r7_a_room_reads_on_when_serving_peers_are_very_slow` allows a wait of one second. It failed 2 runs of 33 on a loaded machine,
at 1.004 and 1.008 s. The usual longest wait is 0.5 s, and about one run in five passes 0.7 s.

**Cause.** Traced with `rushes_swarm::find=trace`. A throttled peer answers promptly until it first sends a block, so two of them turn slow
at different moments. One pulls a block and cannot send it. Its stand-in is the other, which turns slow half a second later. Each
then takes 400 ms to be overdue, and a canvass waits as long for whichever is not yet silent. Starvation is not needed.

With two studios on one core there is a second way. The office takes three slow sources for a full LAN, and its patience is then 1.6 s.

**What failed.**

| Tried | Runs | Over a second |
|---|---|---|
| A canvass does not wait for a peer that is passed over, and every probe is timed | 16 | 1 |
| Nor for a keeper that is being asked; and once the holder is overdue, a slow keeper counts as overdue | 9 | 2, one of them 2 s |

Neither was kept. In the second, the stand-in that had to pull had only asks open, so the rule did not reach it. Counting any overdue
peer would, but that same patience keeps a starved office from pulling twice. It needs a hundred runs of this test and of `r11_*`.

**Test.** `known_bug_d37_*` in `swarm/src/rules/search.rs`.
