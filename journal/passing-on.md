# Passing readers on to peers

## The problem

Keepers are spread over the room by hash, so even keepers that serve every reader themselves share
the load, on average. Passing readers on costs a set of rules (`crates/swarm/src/rules/spread.rs`) and
several rounds for each block. It had to be shown to be worth them.

## What was built

Commit `31517d5` has both; `95ecd40` removes the loser.

- **Pass on.** The keeper pairs each reader with a machine that has the block, two transfers at a
  time, and each reader then becomes a source.
- **The keeper serves all** (`RUSHES_TRIAL_PASS_ON=off`), at once, and names a peer only to a reader
  that it has failed. Hedging a slow transfer is off too, or it would pass readers on by another route.

## Measured

`lab bench crowd --readers 80 --size 128MiB --tmpfs --rounds 2`, on one 32-core machine that other
work shared (load 28 to 110). Each cell has both rounds of one run. Byte counts are firm. Times are
not where the machine was near 100% busy, so the trial was repeated on slower links, in the same
ratio, which need less CPU.

| | Pass on | The keeper serves all |
|---|---|---|
| **One movie; 100 Mbit/s uplink, 1 Gbit/s ports** | | |
| Slowest over the floor | 1.013, 1.011 | 1.079, 1.088 |
| Busiest upload over the size | 1.24, 1.23 | 4.13, 3.22 |
| Longest gap, s | 0.34, 0.39 | 0.87, 0.90 |
| Slowest first byte, ms | 57, 29 | 58, 104 |
| Uplink over one copy | 1.004, 1.003 | 1.004, 1.012 |
| CPU, s/GB read | 6.8, 6.6 | 8.2, 8.5 |
| Peak memory, MiB | 59, 61 | 70, 71 |
| Machine busy | 76%, 27% | 64%, 89% |
| **One movie; 250 Mbit/s and 2.5 Gbit/s** | | |
| Slowest over the floor | 1.26, 1.53 | 1.10, 1.15 |
| Busiest upload over the size | 1.25, 1.30 | 3.66, 3.73 |
| Machine busy | 97%, 99% | 63%, 96% |
| **Frames and a bystander; 250 Mbit/s and 2.5 Gbit/s** | | |
| Slowest over the floor (the bystander's bytes share the uplink) | 1.18, 1.17 | 1.46, 1.47 |
| Busiest upload over the size | 1.24, 1.32 | 2.90, 4.34 |
| Bystander's slowest small file, ms | 55, 102 | 381, 396 |
| Bystander's slowest seek, ms | 99, 135 | 296, 206 |
| Machine busy | 65%, 71% | 100%, 100% |

The same commit was then run on 80 separate, otherwise idle machines: 256 MiB, a 200 Mbit/s uplink at 20 ms,
ports of about 2 Gbit/s. Each cell has a movie, frames and a second movie.

| | Pass on | The keeper serves all |
|---|---|---|
| Slowest over the floor | 1.024, 1.005, 0.996 | 1.123, 1.038, 1.039 |
| Busiest upload over the size | 1.41, 1.29, 1.28 | 2.26, 2.96, 2.49 |
| Longest gap, s | 0.41, 0.34, 0.23 | 0.64, 0.44, 0.54 |
| CPU, s/GB read | 8.7, 8.6, 8.6 | 8.3, 8.3, 8.5 |

## The choice: pass on

The busiest machine uploads a third to two thirds as much. On separate machines, and on the slower links,
the room also finishes sooner and stalls less. On those links one port takes 0.67 s to send a block 80 times,
which is most of the serving keepers' longest gap.

On one machine's faster links the times prove nothing: serving keepers won the movie and lost the frames, and
each time the loser had the busier machine. Passing on may really suffer more when CPU is short, since
a block makes several hops in turn; these runs cannot tell.

A short sequence is hard on serving keepers. With 128 blocks over 80 machines, one keeps four or five
by chance; over thousands of blocks their uploads would even out. The wait for one port to send each
block 80 times would remain. Longer sequences and churn were not compared.
