# Who is near, and who is slow

## The problem

The crowd was at the floor on one switch with equal ports. On four switches, each with a trunk as fast as
one port, three readers in four get each block from another switch. That is 15 copies into every trunk,
which has room for 10. But 8cbe9d0 did far worse than the 1.5 floors that this predicts. Slow transfers
were hedged, hedges slowed them further, live keepers were taken for dead, and their blocks were pulled
again. One run put 55 copies on a trunk.

All figures here are from `lab bench crowd --tmpfs --rtt 20ms` on one 32-core machine that other work
kept full (load 40 to 330). Byte counts are firm. Times are upper bounds.

## What could show who is near

| Signal | Verdict |
|---|---|
| Addresses, names, hop counts | A real switch shows in none. The lab's are routers and do lower the TTL, so using that would have fitted the lab alone |
| Idle round trips | A switch adds a few microseconds, far under the noise |
| The time of each transfer | One sample a block, from a random peer: by arithmetic, 15 to 20 blocks to meet enough neighbours, and a busy processor looks the same. Used only as the trigger |
| Echoes from everybody while a trunk is full | Built |

A trunk that is not full needs no avoiding, and one that is has a standing queue. The kernel stamps each
datagram's arrival and the echo says how long it was held, so neither machine's scheduler counts. Among 80
machines on a full processor, the 19 neighbours answered within 25 µs of the best, and the other 60 after
4 to 21 ms. A survey takes about 50 ms, and one serves a whole switch.

## Learnt against configured

Both are kept: the second is the `switch` setting. 80 readers, four switches, 96 MiB, 100 Mbit/s uplink,
1 Gbit/s ports and trunks.

| | Slowest over the floor | Copies pulled | Copies on the busiest trunk | Busiest upload | Longest gap, s |
|---|---|---|---|---|---|
| 8cbe9d0 | 5.65 | 2.40 | 55.3 | 3.70 | 11.1 |
| Configured | 1.036 | 1.005 | 1.29 | 1.37 | 0.87 |
| Learnt, every finding believed (two first crowds) | 1.48, 1.11 | 1.011, 1.012 | 8.4, 2.6 | 1.63, 1.27 | 2.8, 1.4 |
| Learnt, confirmed: the first crowd | 1.043 | 1.007 | 3.04 | 1.40 | 1.12 |
| The second crowd | 1.028 | 1.004 | 2.34 | 1.25 | 0.88 |
| A first crowd, with every change below | 1.022 | 1.005 | 4.20 | 1.28 | 0.67 |

Learning costs the first few blocks, which cross 15 times each and then have to drain. It is the default
because nobody has to keep a list true. The narrower the trunk, the more those blocks cost: 16 readers on two
switches with trunks only 1.5 times the uplink took 1.50 floors for their first 64 MiB, and 1.06 for the next.

## What went wrong on the way

- **The first plan had each reader name its switch in its ask.** Asks are made a read-ahead window early, so
  a whole window would have gone out unlabelled. A finding is told to the whole office instead.
- **Good findings were overwritten by noise.** All four switches were found exactly within 0.3 s. Then the test
  machine stalled, and surveys found groups of 22 to 66. True findings repeat and noise does not, so a group
  that two surveys agree on yields only to another such, or to a much finer one.
- **Once it works, the signal goes,** and a survey lumps together the switches whose trunks are empty. So a
  coarser group does not replace a confirmed one for ten minutes.
- **The keeper's lease of 40 ms sent a second reader over a slow trunk** to share it with the first: 2.65
  copies even with the switches named. A crossing now gets 320 ms, and is hedged later.

Not covered: a trunk with a queue for each flow lets echoes past, and nothing is learnt. Switches behind switches
come out as one level. A keeper that starts later knows no switches until a trunk fills again.

## A slow LAN is not a dead peer

A reader's idea of a usual transfer came only from finished ones, so it learnt of a full LAN last. Three
sources that are slow but answer probes now set it at once, and a peer may then be silent four times as long before it
is replaced. Stretching the silence before a hedge too, by the average transfer, was wrong: a reader that filled
its own port waited 330 ms for a frozen peer. In each run above the uplink carried one copy, even the one that learnt badly.

A reader beside two peers at 500 kbit/s once waited 560 ms, at a load over 200. That run was not traced, and it has not
recurred, but the code had a fault that fits. Read-ahead has six turns on the LAN, and the slow peers could hold all six.
A transfer's clock ran while it waited for a turn, so healthy peers were then shunned, and counted as witnesses of a slow
LAN, which put hedges off. And a hedge needed a turn itself. The clock now starts when the request is sent, and a hedge needs none.

## Slow ports

| Way | Verdict |
|---|---|
| The link's speed, from the kernel | Says nothing of Wi-Fi, or of a narrow link further on |
| Keepers leave the pull to a reader | Takes idle machines off the path altogether, but a second machine's death must then be handled in every pull. Not built |
| Readers complain | Under a full trunk they complain of everybody |
| Each machine times a sample of its own | Built. It works before the first crowd, and one machine decides, so all agree |

A slow verdict needs samples to the peers that a survey finds promptest, so that a trunk is not taken for a
port. Two idle machines of 32 at 100 Mbit/s among 10 Gbit/s, 8 readers of 512 MiB: 1.025 and 0.98 of the floor,
with gaps of 0.41 and 0.47 s; 8cbe9d0 took 1.48, with 0.88 s.

The clock cannot time the sample on a busy processor, so the kernel's delivery rate does. That had two traps. After a
burst through a shaper it showed 1,158 Mbit/s for a 50 Mbit/s port. And when a starved process had sent nothing,
it showed the handshake's 3 Mbit/s, and 13 healthy machines of 240 stepped down. A rate now counts only
if the connection was kept fed and bytes were acknowledged, and a fast one only if the clock agrees.

The test of this failed now and then, and the logs showed why. Both slow machines stepped down, and a second later came back
at 36 and 46 Mbit/s: they compared themselves with the lower third of their peers, whose figures a busy processor had
lowered. A port now steps down against the median and comes back only against the upper quarter, and a fast one reports its best figure.

**The test still fails in another way at a load over 120:** one run of two pulled 1.11 copies, against a limit of 1.10. One
slow machine stepped down 4.8 s after it started, and the other never did. In three further labs, three slow machines of six first judged
themselves fast, while the office was still forming, and were right a second later. The pause before the next try doubles after a
wrong or empty verdict too, so a few in a row last into the first crowd. Its readers then presumably replace keepers that have pulls under way.
[crossing-once.md](crossing-once.md) has what closed it.

Only sending is timed. A machine that is slow only to receive keeps its slots.

## Losing machines in a large office

40 readers in an office of 140, of which 7 are killed, frozen or cut off during 64 MiB at 100 Mbit/s:

| | Slowest over the floor | Copies pulled | Longest gap, s |
|---|---|---|---|
| 8cbe9d0 | 1.14 | 1.015 | 1.55 |
| Read-ahead hedges after 55 ms (two runs) | 1.37, 1.27 | 1.04, 1.01 | 2.9, 1.7 |
| Read-ahead is patient, and a dial ends with its link | 1.016 | 1.007 | 0.58 |

With 80 readers in 240 the test machine gave out, at a load of 160 to 390: 3.2 floors and 2.1 copies, against 3.5
and 2.5 for 8cbe9d0. Processes that stall together still take each other for dead.

- **The long gap was a bug.** A reader that was still dialling a dead keeper lost the link when gossip dropped that
  machine. With no link there is no silence, so it looked prompt again until the dial timed out after 3 s.
- **Hedging read-ahead sooner was a wrong guess.** On a busy processor a third of all searches met a pause of 50 ms,
  and each hedge cost handshakes that caused more pauses.
- **A successor no longer dials the whole office** before it pulls, where there are over 128 machines. It asks the
  slot's eight, and everybody only if it has just joined or the store cannot serve. The price is a second pull of
  a block whose copies all lie outside those eight, for a few seconds after its keeper dies.
- Counting a suspect's silence three times over was tried, showed no gain, and was removed.

## Fewer events for each block

Copies that were merely read are announced once a second, where each cost two messages. A keeper's lease timer ends
when the reader has the block. A keeper that has been pulling for 100 ms is probed a fifth as often.

No gain has been shown. 16 readers of 384 MiB at 500 Mbit/s cost 2.67 CPU seconds a GB, and 2.51 with 8cbe9d0, one run
each. A full processor hides the cost of waking, which is what these changes spare. It needs a profile on an idle one.

On one that was 68% busy, `perf` took 5,480 samples of the runtime, gossip and FUSE threads of every node: 16 readers of 256 MiB
at 500 Mbit/s, which cost 3.8 CPU seconds a GB under the profiler.

| | Share, % |
|---|---|
| Code of Rushes and its libraries, in which no function has over 1.1 | 27 |
| Writing the cache (tmpfs) | 15 |
| TCP, with the lab's routers | 15 |
| Sleeping and waking | 12 |
| BLAKE3 and AES | 9 |
| Copying and `malloc` | 8 |
| FUSE | 5 |
| Page faults and other kernel work | 8 |

Nothing was changed for it. The largest single item is the kernel filling new cache files, which falls once the cache is
full and its files are reused. Asking for several blocks in one message is still the way to cut the rest.
