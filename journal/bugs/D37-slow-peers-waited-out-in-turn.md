# D37: two very slow peers were waited out in turn

**Found by.** `r7_a_room_reads_on_when_serving_peers_are_very_slow`, which allows a wait of one second. It failed 2 runs of 33 on a loaded machine.

**Cause.** Traced with `rushes_swarm::find=trace`. A throttled peer answers promptly until it first sends a block, so two of them turn slow
at different moments. There were two ways to wait 400 ms for the second, after the first had been overdue.

- The canvass just before a pull waited for it. This was in all of eight long waits that were traced.
- It stood in for the first, pulled the block, and could not send it either.

**Fix.** A canvass that only repeats one that found nobody ends soon after half have answered. It looks for a pull that has just been made,
and the store knows of those too. And once a waiting program has had one peer overdue, the next is given 100 ms. That one is not passed over for it.

| The first half of that test, at a load of about 80 | Runs | Over 0.7 s | Longest | Copies, median |
|---|---|---|---|---|
| Before | 21 | 6 | 0.99 s | 1.03 |
| The brief canvass, and 200 ms for the second peer | 40 | 5 | 0.97 s | 1.03 |
| With 100 ms | 60 | 2 | 0.94 s | 1.04 |

**What failed.** Not waiting in a canvass for peers that are passed over, or being asked, left 3 runs of 25 over a second. The peer that holds it up is neither yet.

**Test.** `a_waiting_program_does_not_wait_out_*` in `swarm/src/rules/search.rs`, which was expected to fail. The canvass's shorter wait has only the studio test.

**Cost.** A slow holder may be missed, and its block pulled again. In ten runs each of the `r11_*` tests behind a full switch and starved of CPU, the worst
was 1.055 copies, against 1.054 before.

**Limit.** The wait of 0.94 s was not traced. An office that takes three slow sources for a full LAN still gives each 1.6 s.
