# What eighty real machines showed

One test machine cannot play 80 readers at 1 Gbit/s, so the rooms had been tuned with eight to twelve. These runs
put each reader on a virtual machine of its own. [The figures](earlier-figures.md#a-crowd-on-80-separate-machines)
have the method. Each number here is one run.

## A mixed room of 80 does not fit the link

With four machines lost, `mixed` seed 8 had 2,189 late frames of 5,698, a played frame of 13 s, and a p99 of 4.6 s for
a scrub (`d406d75`). The first suspects were frozen peers, and urgent blocks stuck behind gleaning on the LAN. The
searches' log cleared both: no transfer between peers took over 0.55 s, while pulls waited up to 17 s at the store.

So the room's tasks were replayed on a model of a perfect link: 1 Gbit/s, no delay, a free LAN, and every
program's purpose known. Players look 0.25 s ahead. The model was a throwaway script, and is not in the repository.

| Seeds 8 and 11 to 15, scrubs first | Urgent share of the bytes | Late frames, of about 6,000 | Scrub p99, s |
|---|---|---|---|
| As drawn | 71 to 84% | 1,775 to 3,103 | 0.42 to 0.98 |
| On a link twice as fast (12 to 15) | 36 to 54% | 0 to 39 | 0.10 to 0.38 |

The room limits each player's rate as if there were twelve people, so 80 ask for more than the link has. **Late frames
were mostly the room's doing.** With `--uplink 500mbit` people work at half pace and the room fits: it then had one late
frame in 5,620. But the model's slowest frame on seed 8 was 5.7 s and its scrub 0.93 s, so two faults were ours.

- **A player that fell behind was taken for a copy.** Rests tell them apart, and a late player has none. It dropped to a
  copy's share and stayed there: several had 136 of 144 frames late. Now a stream that has been playing, or that begins in
  mid-file, keeps a player's turn for five seconds, and any new stream does for 8 MiB. Its blocks fall due at 25 MB/s, so
  a wrong guess costs little. The first version did guess wrong, for any loader that paused once
  ([due-times.md](due-times.md)).
- **A scrub could pass for read-ahead.** After a first frame the next 128 are guessed at, and a jump to a near one counted
  as foreseen. Now a frame is foreseen only if the opens also keep to a step.

With both (`0df19b3`), seed 13 without faults had a scrub p99 of 0.87 s and 1,502 late frames, against the model's 0.49 s
and 1,860. Its slowest played frame was still 10.8 s, against 3.8 s. That was not traced. A player loses its turn after
five seconds, and one whose first frame is large and late is never seen to rest.

## Who should wait when it does not fit

`8cbe9d0` had far fewer late frames in an overloaded room than `0df19b3`, and slower scrubs. It served everybody who waited alike,
and a scrub to a 30 MB frame needs much more than a player does. The model shows one curve, with no free point. For seed 14:

| Players' share while scrubs wait | Late frames | Scrub p99, s | First frame p99, s |
|---|---|---|---|
| A sixteenth | 2,254 | 1.2 | 1.3 |
| A third | 1,614 | 2.2 | 2.3 |
| Half | 1,134 | 2.7 | 2.7 |
| Two thirds | 108 | 4.5 | 4.8 |
| All that they ask | 0 | 4.5 | 4.4 |

The store gives players a sixteenth, and half once what is due now is 64 MiB ahead. Players first, from that point on,
looks better than half in the model: it would end the late frames for two more seconds of scrub. [It did not](overload.md).

The real store did not land on the model's "half". At `7e25f98`, with twelve of 240 lost, seed 14 had 232 late frames and a scrub p99 of
5.3 s, which is about where `8cbe9d0` stands. A guess is that loaders take whatever players leave of their half.

## Readers who start at different frames

With 80 readers and 80 frames, the whole sequence is somebody's first frame, and all arrive together near the end.
Gleaning began only after a second frame had shown the direction. So the uplink was full while ports idled for five
seconds, and then each reader needed everything over the LAN.

Gleaning now starts once a stream has waited 0.3 s, and takes a sequence's first frame for the start of play, as
read-ahead already did. At 850 MiB the slowest reader went from 1.58 and 1.77 floors to 1.13, and the median took 1.05.
The last reader's port had been half idle, so the pause between sweeps now counts from a sweep's start. That
machine later proved to have a bad network, so the change may have mended nothing. Leaving it out, 1.58 and 1.13 become 1.37 and 1.11.

The price is that somebody who waits for one cold frame may be sent others from the office that they never read. That
costs the LAN and the cache, and ends with the wait. What is left is the program reading its own cache after the last
block has come.

First frames take nearly the whole floor, since they share the link equally. Serving them one at a time would halve the
mean, but a seek for one block would then wait behind every large frame.

## Gaps

In an office of 232 with twelve lost, nearly every reader's longest gap was 0.5 to 0.67 s. The log shows why: read-ahead
probes a keeper every 0.3 s, and replaces it after 0.4 s of silence. Shorter times were tried before, and made a busy
office worse ([nearness.md](nearness.md#losing-machines-in-a-large-office)).

Runs with no fault also had gaps of 0.47 and 0.66 s, in which single healthy sources took most of a second over a block.
A stall of the virtual machine or of its disk would do that. It was not traced.

**A stall of seven seconds.** At `7e25f98`, in the first crowd after 160 machines had joined, and with twelve lost, all 76 readers
waited 6.8 to 7.1 s once. Their bytes were right. That run had no log of searches. The same gap then showed in two of three
picture crowds of 80 on one machine whose processors were full, and there the log had it:

```text
8081 ms: 0 ask 37, 2001 ask 40, 4002 ask 3, 6003 ask 26, 8005 canvass, 8048 pull
```

That machine had taken its busy processor for a slow port, and so ranked last when its search began. It then found
its port fast again, and became the block's keeper. The room asked it, while it went on asking the four that had been above
it, and each cycle was broken only by a timeout of two seconds. The first guess, one ask repeated after 2 s and 4 s, was wrong.

A search now leaves a keeper at the moment that it outranks it (`f8a60ab`). Three such crowds then had longest gaps of 1.2, 0.4 and 1.5 s,
and took 0.82, 0.54 and 1.28 of the floor, as other work left them more or less of the processors. At `b4bd2a3` the same crowd on separate
machines had a longest gap of 1.02 s. That is one run, so that their stall had this cause is likely, and not shown. A busy processor can still be taken for a slow port for a few seconds.

## A straggler that was not ours

In five crowds of ten, one machine finished 2 to 8 s after the rest. It had no long gap, and its processor was as fast as any.
With every machine sending at once, a plain stream to it got 57 MB/s, against 109 to 259 for the others. It was replaced and the
runs were repeated; both series are in the figures. Time every port before a series.

## Readers who depend on one neighbour

At `b4bd2a3`, on new machines, the slowest reader of DPX took 0.63 to 0.77 floors in nine runs. The median took 0.48 to 0.50, and no gap passed 0.6 s.
The network was not the earlier one. Of 249 plain streams, in three rings of 83 machines, 134 got under 100 MB/s (median 67) and the rest a median
of 241. The speed went with the pair, not with the port, so timing each port did not weed it out.

Three guesses were wrong.

- **A slow port again.** But the late readers changed from run to run, and the first of them had received 232 to 313 MB/s.
- **New machines paying for their first touch of memory.** But runs with full caches were as slow, and a late reader's processors were half idle.
- **The changes since `c1db377`.** That commit, on the same machines with its own store and empty caches, took 0.586 and 0.603. `b4bd2a3`
  then took 0.651 and 0.644 on the same footage. So the fault is older. Two runs each cannot say whether it has grown.

A late reader received a steady 60 to 70 MB/s or less, which is one slow pair's rate, and sent almost nothing. So two more runs noted the bytes
received on each connection, every second. (They ran while the idle machines were being started.) One late reader:

| Second | 2 | 4 | 5 | 6 | 7 | 8 | 10 |
|---|---|---|---|---|---|---|---|
| MiB received | 120 | 116 | 106 | 100 | 69 | 71 | 72 |
| Sources of over 200 kB | 64 | 63 | 57 | 44 | 7 | 5 | 1 |
| The largest one's share | 4% | 5% | 52% | 70% | 93% | 93% | 99% |

All seven readers over 0.55 had seconds with 96% or more from one machine. And about 60 of the 80, in each run, at some time took 35 to 65% from one.
In 310 of 345 such seconds that machine took over a fifth from them in return, and the two shares added up to about one.

That is how two machines behave if they are alone on a switch: one fetches each block, and the other gets it from the first. There were no switches.
The rest came from reading the code, since no log of surveys was kept. [A later run](#no-switch-of-fewer-than-four) bore it out.

1. A transfer that takes five times the best seen starts a survey. Uneven pairs and busy tunnels would do that all the time.
2. A survey accepts a group of any size, down to one other machine, and a smaller group displaces a larger (`crates/office/src/nearness.rs`).
3. A keeper ranks a source on the reader's switch above any other, even a shunned one, and has the reader wait for it (`Spread::choose`).
4. While two partners keep level, each takes half from the other, which a slow pair can just carry. Once one is behind, its partner always has the block
   first, so it takes everything over that pair and cannot catch up.

`spread` also had a late reader or two (1.31 and 1.30, with medians of 1.09 and 1.08). They were not traced, nor was its one wait of 4.3 s.

In the office of 240, all 76 readers finished together, at 1.23 floors. One that was looked at received only 107 MiB in its first three seconds, and then
94 to 123 MiB a second. The idle machines had joined 13 s before. The first such crowd at `7e25f98` took 1.24 and the next 1.00, so a young office may be
the cause. There was no second run, and no run of `mixed`: the machines were not available for longer.

For these runs one machine held the store and the hub's only replica. The writer had no ffmpeg, so a small program packed the frames.
Its files were the same as ffmpeg's, byte for byte, in the one 2 GiB sequence and two short ones that were compared.

## No switch of fewer than four

`10a7bcf` refuses a group of under four machines, whether a survey finds it so or later findings leave it so. It was tested on 80 new machines,
with none left out, and with `b4bd2a3` as the control. One store and hub, at `b4bd2a3`, served both. Every reader logged the groups that its surveys found,
and noted each second how much came from each source. The runs are in order, and the floor was 17.55 s (7.3 s for `spread`).

| Readers at | Slowest over the floor | Groups found | Of two or three | Readers who in some second took over 35% from one source | Over 90% |
|---|---|---|---|---|---|
| `10a7bcf`, newly joined | 0.488 | 62 | 0 | 0 | 0 |
| `b4bd2a3`, the same footage | 0.667 | 99 | 47 | 63 | 2 |
| `10a7bcf` | 0.487 | 46 | 0 | 0 | 0 |
| `10a7bcf` | 0.487 | 47 | 0 | 1 | 0 |
| `10a7bcf`, four lost | 0.495 | 42 | 0 | 11 | 0 |
| `10a7bcf`, `spread` | 1.12 | 38 | 0 | 37 | 0 |

Each change of build was a restart with empty caches. The last three runs followed without a restart, each on footage that no reader had seen.
Seconds in which a reader received under 30 MB are not counted.

**The explanation held.** In the control, surveys found 22 groups of two and 25 of three. Its two last readers, at 0.667 and 0.612, were the two
that took over 90% from one source: 99% and 98%. The third, at 0.562, took 80%. Without such groups, the slowest reader of DPX was within
0.11 s of the median in all four runs. The log gives a group's size and not its members, so it does not show that a late reader's source was its partner.

What is left:

- **The office still learns switches that we did not build,** 38 to 62 times a run, of 4 to 24 machines. They cost the DPX runs nothing that could be seen.
  But a group of four whose pairs are all slow could still hold a reader back. Dropping a group when transfers inside it are no faster than those from outside
  would mend the whole kind. That was not tried, and the lab has no way yet to slow a pair of machines.
- **`spread` still misses 1.10,** though it has lost its stragglers: the slowest was 0.28 s behind the median. Seed 31 had a wait of 4.2 s, as it had one of 4.3 s
  at `b4bd2a3`. So that wait repeats, and has another cause. It was not traced.
- Pairs of readers were not timed on these machines. That the network was uneven rests on plain streams from the store: one of three readers got 65 MB/s,
  and the other two 118. The floor was timed to one of those two. A machine used for rehearsal took 34 s over the same stream.
- Noise, the office of 240 and `mixed` were not run at `10a7bcf`.

## The figures at `b4bd2a3`

These are the rows that `10a7bcf` has replaced. While all sent at once, about half of the pairs of machines got 0.5 Gbit/s, and the rest 1.9.
The three slowest machines of 83 were left out. The floor was 17.7 s for 2 GiB, and 7.3 s for `spread`.
With faults, two readers were killed and two frozen, 1.5 to 5.5 s in.

| At `b4bd2a3` | Goal | Slowest over the floor | Median reader | Longest gap, s | |
|---|---|---|---|---|---|
| 10-bit DPX, from the raw frame | 0.50 | 0.772, 0.683, 0.627 | 0.490, 0.496, 0.488 | 0.50, 0.38, 0.33 | **Missed** |
| The same footage, after a restart with empty caches | 0.50 | 0.651, 0.644, 0.713 | 0.504, 0.493, 0.493 | 0.28, 0.39, 0.39 | **Missed** |
| With faults | | 0.700, 0.730, 0.706 | 0.482, 0.484, 0.486 | 0.33, 0.53, 0.58 | |
| Noise | 1.02 | 0.989 | 0.986 | 0.29 | Met |
| `spread`: each starts at a different frame, 857 MiB | 1.10 | 1.31, 1.30 | 1.09, 1.08 | 4.3, 1.3 | **Missed** |

The uplink carried 0.482 to 0.483 of a plain copy for DPX, and 1.003 for the others. The median reader spent 5.0 to 6.6 CPU seconds for each GB.
The highest peak of memory was 122 MiB in the first crowd, and 148 MiB after eight.

## The figures at `7e25f98`

These are the rows that `b4bd2a3` replaced. The footage was stored by `447be2c`, and the floor was 17.5 s.

| | Slowest over the floor | With [the slow machine](#a-straggler-that-was-not-ours) | Uplink bytes | Longest gap, s |
|---|---|---|---|---|
| 10-bit DPX, from the raw frame | 0.486, 0.483, 0.483 | 0.944, 0.663, 0.483 | 0.482 | 0.19, 0.19, 0.17 |
| The same, with faults | 0.482, 0.481 | 0.482, 0.663 | 0.482 | 0.51, 0.57 |
| Noise | 0.996 | 1.118 | 1.004 | 0.35 |
| `spread`, 840 MiB | 1.103, 1.099 | 1.30, 1.28 | 1.004, 1.003 | 1.08, 1.13 |
| Noise in the office of 240, twelve lost, 12 s after the idle machines joined | 1.24 | | | 7.1 |

The slow machine was the last in each slower run, and the median reader was not delayed. In its second DPX run two others were late too, at 0.52 and 0.54.
A reader spent 3.4 to 4.4 CPU seconds for each GB. Its peak memory was 113 MiB in the first crowd, 179 MiB after nine, and 240 MiB in the larger
office. `8cbe9d0` used 102 MiB in its one crowd.
