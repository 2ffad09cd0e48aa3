# A noisy uplink, and holes in a room's reading

## The problem

In [the whole morning](the-whole-morning.md#the-store-leaves-the-link-a-third-empty) the uplink was 67% full, while one plain stream filled it on the same machines.
The store [keeps 15 ms of its own bytes in the link's queue](sharing-the-uplink.md), and knows that queue only by round trips. Busy machines added 10 to 20 ms to those at any load.
So it slowed down, the delay stayed, and it slowed down again. One late block also stopped the whole room, and then the uplink.

## Reproducing it

**A model,** `uplink/noisy_tests.rs`, runs the real schedule on a link of 1 Gbit/s and 20 ms, with a router that holds 50 ms. Packets are held at random and in order, machines and the store
stall, timers are late, and each connection smooths its own round trip as Linux does. Twenty seconds of it take a twentieth of one.

**The lab** gained `--jitter` and the case `hiccups`, which freezes the store and each workstation for a fifth of the time, 15 ms at once.

## Telling noise from a queue

| Option | |
|---|---|
| The least recent round trip, as Copa and LEDBAT++ use | [Tried in the morning](the-whole-morning.md#the-store-leaves-the-link-a-third-empty), with no gain shown. The kernel gives only smoothed times. And jitter that keeps packets in order is steady, and grows with the load, so it has no low samples. Not built again |
| Drain the queue and see what delay remains, as LEDBAT++ and BBR do | The store did, and that is what halved its window: one quick packet "proved" that the link had become slower. It still serves for downloads and longer routes |
| Ignore delay, and pace at the best recent rate, as BBR does | It would keep a second round trip of queue for good, in front of every seek. Not built |
| A longer fixed target | The same cost, on calm links too. Not built |
| **Go by what is delivered, and let that set how much delay is ignored** | Kept |

The kept rule is `uplink/slack.rs`. While pulls wait, each second that the link loses against its best rate adds half a second of **slack**, up to 35 ms. Slack drains while the link is full.
The window takes that much of the delay for noise, and may catch up that much after a late timer. It assumes nothing about the noise's shape, and a calm link has none.

Noise that is there from the start hides the best rate. So now and then the delay is taken for noise for 0.6 s. If more is delivered that is kept, and tried again at once. If not, the next try
comes after 1, 4 and then every 16 s. **That is the cost on a calm link: its queue is 25 ms instead of 15 for those moments,** and 13 instead of 9 while somebody seeks.
Uploads have no slack, since each direction would make room for the other's queue.

## The model's figures

Percent of the link used from the fifth second to the twenty-fifth, the mean of four seeds. Stalls are a share of the time, and their mean length.

| | Before | After | With a seek every 2 s: before | after | The typical queue, ms: before; after |
|---|---|---|---|---|---|
| Calm | 100 | 100 | 100 | 100 | 15; 15 |
| Jitter of up to 8 ms each way | 99 | 99.5 | 81 | 98 | 5; 7 |
| Up to 15 ms | 20 | 98.6 | 20 | 98 | 1; 9 |
| The same, beginning in mid-read | 78 | 98.6 | 68 | 98 | 6; 9 |
| The same, with 80 ms of round trip | 28 | 99 | 27 | 98 | 1; 9 |
| 8 ms, at 10 Gbit/s | 24 | 98.6 | 8 | 98 | 0; 1 |
| Workstations stall: 40%, 40 ms | 97 | 99.8 | 94 | 99.6 | 7; 26 |
| The store stalls: 20%, 10 ms | 93 | 98.5 | 90 | 98 | 12; 29 |
| The store stalls: 50%, 10 ms | 64 | **94** | 56 | **91** | 3; 23 |
| The store stalls: 50%, 30 ms | 12 | **66** | 14 | **66** | 0; 12 |
| Hiccups, as in the lab | 93 | 97.6 | 91 | 97 | 12; 28 |
| The same, where the router holds 20 ms | 92 | **93** | 91 | **92** | 11; 11 |
| **Like the morning:** 367 machines that stall 20%, a store that stalls 4%, and 8 ms of jitter | 91 | 98.7 | **72** | **98** | 4; 18 |

The last row's 72% is close to the morning's 67%, but its noise was guessed, so that proves little. It does show that the person who scrubbed made things worse: the shorter target for seeks was under the noise.
The bold misses are stalls of the store that outlast what the router holds. Only a store with a processor of its own mends those.

What each part gains, by the model's rows:

| Part | Without it |
|---|---|
| Probes | The lost time has no best rate to be measured against. This was reasoned, and not run |
| A rate counts as if it had taken 30 ms longer | Late reports made the best rate 1 to 2% too high, and the slack never drained: 35 ms of queue long after the jitter had ended |
| The pace stays near the best rate, and a dropped packet cuts the slack | Under hiccups 12% of bytes overflowed the router, and with them 0.3% |

## What failed

**The first version was worse than none in the lab,** at 1.22 and 1.13 floors under hiccups against 1.10, while the model gave it 99%. The model's router had no limit, which is
[the same mistake as before](sharing-the-uplink.md#then-80-real-machines-broke-it-three-times). The trace showed a clump of late reports lifting the rate to 230 MB/s, since the slack hid the queue. Up to 5 MB were then lost in
a fifth of a second, and the last blocks waited out TCP's timeouts.

The second let one stray retransmission forbid all slack for seconds, and took 1.09. Cutting the slack in proportion to the bytes lost was worse in the model than cutting it by a quarter once a round trip.

## The lab's figures

`crowd --readers 2 --idle 8 --size 1GiB --cache 512MiB --rtt 20ms --tmpfs`, on twelve cores of a busy machine. Slowest reader over the floor.

| | `d652dc00` | After |
|---|---|---|
| `--case frames+hiccups` | 1.104, 1.100, 1.098 | 1.059, 1.048 |
| `--case frames --jitter 15ms` | 1.103 | 1.063 with the second version, of which 0.05 is the first 0.6 s |
| `morning --case scrub --uplink 500mbit --length 0.5`: the slowest scrub over its time on an idle link (goal 3) | 2.1, 1.7 | 1.6, 2.0 |
| Two readers beside a download, at 250 Mbit/s: the readers; the download | 2.13, 2.24, 2.20; 1.66, 1.31, 1.32 | 2.10, 2.08, 2.00; 1.69, 1.58, 1.81 |

Four readers beside a download took 2.09 in one run, with a gap of 1.1 s that was not traced. The old build's run of that was cut short.

Jitter does the old store less harm here than in the model, because the lab's is there while the office is idle, and so is put down to others.

## Holes

A reader that keeps up with the uplink has nothing in hand, so any late block is a gap. Two things were changed.

**The uplink goes on.** A stream's window moved on while a read waited, but only to 512 MiB, which a room reads in two seconds. A wait of over a quarter of a second may now add 1.5 GiB to it,
as far as a quarter of the cache allows. That goes to the disk, and shrinks again as the program reads. It has a unit test, and was not timed.

**The hole is shorter.** The morning's 3.6 s through two keepers fits this, by the code: three slow transfers make a machine four times as patient, so each silent keeper gets 1.6 s.
And a machine that has had a false alarm does not [relieve](crossing-once.md) a keeper, which on busy machines is all of them. Now, while a program waits, the next in rank asks the store after 200 ms of silence,
whatever its patience. It doubts nobody, so the store still sends the block to only one of them. Each machine may do so four times, and then once in two seconds.

No run of the lab lost a keeper on demand while its machines were patient, so only a unit test covers that. With `--readers 6 --idle 54 --size 128MiB --uplink 150mbit --lan 2gbit --case frames+churn+hiccups`, on a busy machine:

| Five rounds | `d652dc00` | After |
|---|---|---|
| Over the floor | 1.11 to 1.14 | 1.06 to 1.09 |
| The longest gap, s | 0.50, 0.40, 0.31, 0.43, 0.36 | 0.57, 0.21, 0.46, 0.27, 0.44 |
| Copies pulled | 1.005 to 1.010 | 1.004 to 1.022 |

**So no shorter gap was shown.** The new rule acted twice. The 0.57 s was a canvass that waited its full 0.4 s for a second lost machine, which nobody was probing. A canvass that a program waits for now probes whoever is 50 ms late.

## A store slowed to a seventh

A store's rate counts threefold until its pulls have been late for a second. In `cddb4373` the doubt was a fixed 170 ms of slow start, so that it faded as they stayed late. Seconds for 128 MiB, where a well store takes 1.2, on a busy machine:

| The store's port | `d652dc00` | Fading |
|---|---|---|
| 150 Mbit/s (goal 1.8) | 1.78, 1.71, 1.79 | 1.65, 1.64, 1.81 |
| 220 Mbit/s | 2.10, 2.06, 2.02 | 1.97, 1.95, 2.00 |

It gained about a tenth of a second at most, and on separate machines an office already left a store that was only slow to start. **So it was not kept.**
The rule that stays took 1.50, 1.38 and 1.52 times each run's healthy read, against a goal of 1.5. The 1.9 that was recorded earlier did not recur.

## Late frames

A player is led by a tenth of what it has played, since a cut wastes its lead. One that begins at either end of a sequence is now led by all that it has played, up to a second and 512 MiB.
One that begins in the middle is led as before.

`crowd --readers 4 --fps 24 --rtt 20ms --tmpfs --case frames+churn+restart`, with frames of noise, on twelve cores of a busy machine. Late frames in each round, of 288:

| | `d652dc00` | After |
|---|---|---|
| 5 MB frames at 1.7 Gbit/s, in turn | 0, 0, 3, 0, 0, 0 | 0, 0, 0, 0, 0, 0 |
| Their slowest frame, s, where 0.5 is on time | 0.12 to 0.51 | 0.14 to 0.43 |
| 12 MB frames at 4 Gbit/s | 198, 0, 0 | **272, 222, 56;** with debug logs 23, 0, 23, and 288, 0, 240, 282 |
| The same, in turn once more | 54, 0, 40 | 69, 0, 6 |

**The goal of none in 4K is not shown to be met, and the larger frames were late more often.** In the one bad round that was traced, all four workstations answered each other hundreds of milliseconds late before any fault, so the cores were short.
Building the lead runs them at the link's rate for a second longer, which may make that worse.

### On an idle machine

`d652dc00` and `4cd67a56` took turns on 32 idle EPYC cores, three times each, with seed 1. The newer lab drove both. Three readers stay.

```sh
rushes lab bench crowd --readers 4 --4k-frames 96 --fps 24 --case frames+churn+restart --uplink 10gbit --lan 25gbit --rtt 20ms --tmpfs --pictures STILLS
```

| | `d652dc00` | `4cd67a56` |
|---|---|---|
| Late, of 288 | 6, 18, 8 | 9, 3, 21 |
| The slowest frame, s | 0.55, 0.61, 0.55 | 0.56, 0.53, 0.63 |
| CPU seconds a GB | 3.59, 3.51, 3.45 | 3.36, 3.54, 3.33 |

**The quicker lead shows neither harm nor gain here, and the goal is missed.** The warm-ups had 213 and 5 late frames, and the first of those was the fresh machine's first run.

## Not tried

One reader of noise from S3 at 10 Gbit/s, and [the store's cost](cost-of-the-store.md), were not changed or timed again.

## Left for separate machines

Whether the morning's uplink now stays full, and what its longest gap is. `RUSHES_LOG=rushes_store::uplink=trace` gives the slack at each delivery. If it stays at 35 ms while the link is short of full, the noise is more than this allows for.

[It was 95% full](the-morning-finished.md), and the longest gap was 2.6 s.
