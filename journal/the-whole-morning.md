# The whole morning

The main job had never run at its real size: 80 readers of one cold 200 GB sequence, in a studio of 1,100 with full caches,
while 5% leave each minute and others save. [The largest crowd](eighty-machines.md) read 2 GiB.

This page has the first runs. [Later ones finished](the-morning-finished.md), and their figures and reckonings replace these.

## The question that needs separate machines

On one machine of 32 cores, 80 readers among 333 under churn took 0.64 to 2.63 floors, with every core busy. At 1 Gbit/s the room
decodes 21 GB/s, which takes about a hundred cores. So that run measured the test machine, and left these open:

1. With processors of their own, do 80 readers keep the uplink full for a quarter of an hour, while a keeper of their office leaves every three seconds?
2. Does anything grow, or drift apart, over 29,000 frames?
3. What do they feel when the hub's leader and the store in use are lost together?

The least that answers them is a machine for each reader, with the other workstations packed many to a machine.

## What came of it

**No run met the goal of 0.50 floors, and no run read all 200 GB.** The longest ended at its time limit with 163 GB read, at 0.72 floors for
the readers in front. No reader got a wrong byte or an error, and every save that was checked was right. The machines were a large part of the limit: they were
virtual, their hosts took 13 to 26% of the readers' processor time, and their tunnelled network took about as much again. But a plain TCP stream filled the
uplink on the same machines, so the rest is ours. Each figure here is from one run.

The scenario is [`rushes lab fleet`](../docs/lab.md#the-whole-morning). The sequence had 28,856 frames of 6.9 MB, no two alike, and was coded to 95.9 GB on eight disks.

| Machines | Cores each | Ran |
|---|---|---|
| 80, and one more | 4; 2 | A reader each; the person who scrubs, once in two seconds |
| 71 | 2 | The other 286 workstations of the readers' office |
| 56 (40 in the stretch) | 2 | The 733 workstations of the other two offices |
| 3; 1 or 2; 8 | 2; 8; 1 | The hub's replicas; the stores; the bucket |

Each cache had 4 GiB and started full. Each office had an uplink of 1 Gbit/s with 20 ms, and packets were up to 60,000 bytes. In the long run 822 workstations left,
which is 4.7% a minute, and a third of them came back empty. None of the 80 readers left. Slow searches were logged throughout.

**The floor** is the plain bytes at the rate of the fastest plain stream, timed for seven seconds: 124.5 MB/s just before the long run, and 124.8 half an hour before the stretch.
**The limit** is the coded bytes at that rate, 0.48 floors. A reader needs 1.3 of its four cores to keep up with it.

Neither build is a commit of the project:

- **Both** had the rule switched off that counts workstations at one address as one computer, since these machines had only one address each.
- **The stretch** ran `5d98bf4f`, on another sequence of 40 GB. The leader and the store in use were cut off together, 50 to 60 s in.
- **The long run** ran `b7132dac` with one store, and with [slower verdicts](#an-office-that-convicts-the-living). Its store was restarted at 261 s, to try [another rule](#the-store-leaves-the-link-a-third-empty).
  An invitation ran out of uses, so 23 readers and 59 other workstations started over two minutes late. The table leaves those readers out, except where it names them.

### Where the time went

Times are in seconds, as **half / 90% / the last** of the readers.

| | The long run, 57 readers | The stretch, 81 readers |
|---|---|---|
| The floor; the limit | 1,606; 770 | 321; 154 |
| Twelve writers had stored the sequence | 267 / 300 / 303 | 33 / 39 / 42 |
| The first frame | 0.4 / 0.7 / 10 | 8.3 / 11 / 13 |
| A quarter | 269 / 276 / 403 | 72 / 74 / 104 |
| Half | 515 / 536 / 722 | 114 / 122 / 171 |
| Three quarters | 838 / 870 / three had not by 950 | 158 / 172 / one had not by 240 |
| All | None. At 950 s, 46 had read 82% and the last 62% | 202 / 223 / four had not by 240 |
| **Over the floor of what each had read** (goals 0.50; 0.52) | **0.72 / 0.73 / 0.96** | **0.63 / 0.70 / 1.01** |
| Over the limit, for the median reader | 1.5 | 1.3 |
| A frame: typical; slowest 1% | 0.013; 0.52 | 0.013; 0.46 |
| Each reader's longest gap after its first frame (goals 0.5; 2) | 7.3 / 7.5 / 7.8 | 2.7 / 2.8 / 2.9. Round the loss, 1.8 at most |
| A cold scrub: typical; slowest 1% | 0.45; 3.1 | 0.36; 8.9 |
| Copies pulled (goal 1.02) | 1.01 | 1.00 |
| Saves read back right, on a machine that made none | All 7,115 | All 2,015 |
| Until a save commits, typical: this office; the others | 4.3; 30 and 42 | 0.5; 31 and 50 |
| Three copies back: typical; slowest 1%; the last (goal 5) | 1.5; 7.4; 24 | 1.2; 3.2; 4.7 |

Repairs are timed on one block in 64, from listings half a second apart. Three of 3,044 such blocks, and two of 737, had no kept copy for a time.
One save in the long run **failed with EIO**. It was a wiped workstation's first after returning, in a folder that it had never listed, while the hub was often out of reach.
The manual allows that offline. Its log was not kept, so that this was the cause is likely and not shown. The stretch's first frames were not traced either. A tenth of the
studio was still starting then, and the leader was 89% busy.

Nine in ten readers never finished the long run, so these shares of the cores' time cover all its 950 s. They are the kernel's counts.

| Percent | Computing: Rushes | The lab | Sending: tunnels, and all else | Disk | Taken by the host | Idle | Busy, by quarters of the run | MiB at 2, 166, 475 and 950 s (the most) |
|---|---|---|---|---|---|---|---|---|
| Readers | 22 | 1 | 27 | 0.5 | 13 | 37 | 64, 66, 63, 58 | 103, 196, 216, 229 (257) |
| The 23 late readers | 19 | 1 | 22 | 0.5 | 26 | 31 | 71, 69, 67, 67 | 205 at the end (225) |
| The rest of their office | 22 | 4 | 35 | 0.1 | 17 | 21 | 73, 78, 82, 81 | 70, 103, 115, 130 (174) |
| The other offices | 42 | 0 | 34 | 0 | 22 | 3 | 90, 99, 100, 100 | 73, 87, 88, 95 (124) |
| The busiest replica | 51 | | 27 | 0.1 | 13 | 9 | 92, 96, 85, 91 | 540, 610, 683, 767 |
| The store, with the bucket's front | 27 with its sending | | | 0 | 4 | 69 | 32, 31, 35, 28 | 169, 268, then not recorded |
| The bucket's disks | | 2 | 13 | 2.5 | 6 | 76 | 22, 23, 21, 20 | |

Memory is that of each machine's largest node, for the median machine. A reader's rose by 17% between about 4,500 frames and 23,568, and had not levelled.
A reader spent 5.1 CPU seconds a GB, sent 1.05 times what it received, and 1.44 times at most.

**The readers mostly waited.** A reading thread ran for 5% of its time. For 34% it waited for frames that nobody had yet read, and for the other 61% for frames that somebody had: its peers,
its decoder and its cores. The median frame was read 0.2 s after the first reader's, so the room moved as one, at the uplink's pace. **The uplink was 67% full.**

**The last were last because their machines were slower.** The four who ended furthest behind lost 19 to 23% to their hosts, and spent 5.6 to 8.1 CPU seconds a GB. The median reader lost 9% and spent 4.7.
Those four were still 23 to 32% idle, so deeper read-ahead might have helped them. Of the 23 late readers, six caught up with the room. The seven slowest lost 33 to 59% to their hosts. The stretch's last four lost 22 to 34%.

## What stands in the way

### The store leaves the link a third empty

In the long run's minutes it sent 100, 90, 87 and 94 MB/s, and after its restart 93, 105, 100, 102, 78, 75, 87, 70, 55 and 49. After the restart, pulls were waiting at nine deliveries in ten or more. The late decline was not traced.

- **It takes busy machines' delay for its own queue.** In a trace from the first attempt, round trips had 10 to 20 ms of "queue" at 20 MB/s, as they had at 110. A stall cut the rate from 122 to 64 MB/s.
  A sounding then found the link empty, took that for a slower link, and halved the window. After a stall, the rate takes two or three seconds to climb back.
- **On a starved machine it collapses.** A store that lost 40 to 58% to its host sent 3 to 50 MB/s. That machine had taken in 105 MB/s of uploads while losing as much. Moving the same office to a calm store gave 70 to 119.
  The rule that leaves a slow store did not act in the one minute that it was watched, with the store at 44 to 99 MB/s.
- **One late block can stop the room.** Readers are about two seconds ahead. In the one stall that was followed, a block took 3.6 s through two keepers, and the uplink idled for 1.5 s.

The rule that was tried took the lowest quarter of the latest round trips on different connections, since a real queue delays them all. It also let the pace catch up 12 ms after a late timer, in place of 4.
The store averaged 92 MB/s before it, 100 for the next 200 s, and 80 over the rest of the run. The old rule had sent 112 in the stretch. **So no gain was shown, and it was not kept.** It needs a model of the link with jitter first.

### An office that convicts the living

Once the packed machines' cores were full, offices did not recover. Each false verdict is a rebirth, after which everyone dials that machine and tells it everything again.
With twelve workstations on two cores, a healthy reader logged 150 to 330 verdicts a minute where about 15 machines had left. One packed machine had 7,000 connections, and opened hundreds more each second.
The room fell to 7 MB/s. With four on two cores, stopping the store in use set off the same thing, and that attempt was abandoned.

For the long run, every step of an accusation took eight times longer while 5% of the office had been reborn within a minute. The readers' office then came through a restart of its store, and that reader logged
at most four verdicts a minute in the ten minutes that were looked at. **The other offices stayed at 100%,** with thirteen workstations on two cores, nobody reading, and commits taking half a minute. Each workstation there used 6% of a core, and its
share of the tunnels 5% more. So patience is not the whole cure. `978fb9c5` is a like rule, written at the same time, and is the one that was kept. **It has not run at this size.**

### A busy leader looks far from the bucket

All three replicas were in one site, yet the lead went round them five times in twenty minutes, three of them in the long run. The three hand-overs whose logs were read each said that another replica was much nearer to the bucket.
The leader was the busiest machine, so its load probably passed for distance. [The rule has since changed](leader-near-the-bucket.md#a-busy-leader-passed-for-a-far-one).

### At 5,000 workstations

On these figures the hub's processors give out first. With 1,100 workstations, 7.5 saves a second and 52 departures a minute, each replica used 0.8 to 1.0 of a core, followers too, and sent 5 MB/s.
If that grows with workstations times changes, 5,000 need twenty times as much. That was not profiled. Next comes an office's upkeep: each workstation of 367 held about 750 connections, and each return costs the whole office a handshake.
These runs say nothing of a billion files.

## What failed on the way

| Attempt | What went wrong |
|---|---|
| The first, at `a0fcfce8`: 12,677 frames in 930 s, 1.32 floors | The store's machine was starved, and the packed machines were too small. Workstations at one address counted as one computer, so only 107 of 367 kept blocks. The rehearsal had missed that, because loopback addresses are exempt |
| The second | It was meant to compare rules for the store. A build had timed out unnoticed, so every arm ran the old binary |
| The third, at `b7132dac` | Its store was stopped in order to move the office to a calmer one, and the office began convicting the living |

After the first, one of 15,910 saves could not be read. It was a render that had committed on its office's copies, and was still not archived two minutes later, when the overloaded office was switched off.
Five workstations had it on their disks. Once they were started it was archived, and read back right. The saves of the second and third attempts were not checked.

The wrong guess behind most of this was that an idle workstation costs 1% of a core. Under churn and on tunnels it costs over ten times that.

## A second question for separate machines

[The hub's cost and the change of gossip key](upkeep.md) have since been mended, and on one machine an idle workstation uses under 1% of a core. On the small virtual machines it had used 6%.
Only such machines can show whether that was the overloaded hub's doing or their own, and so how many workstations one of them can carry. The least that answers it
is one office of 367, packed thirteen to two cores as before, for three minutes.

[That run](upkeep.md#on-separate-machines) found a search for ports in the kernel, and left one more question for the same machines: without it, does an overloaded office recover? [It does](upkeep.md#the-office-that-does-not-recover).

## Three more questions for separate machines

The store's window has since been [taught to tell noise from a queue](a-noisy-uplink.md), but against a model whose noise was guessed. One machine of 32 cores has neither that noise nor the cores for the room.

1. **Does one store now fill a real uplink of 1 Gbit/s and 20 ms for a few readers, and does their office stay with it?** The least that answers it is about a dozen small machines:
   three replicas, two stores, two disks, a writer or two, three readers and a packed machine in each office. They also rehearse the three offices and the person who scrubs,
   and try a mount's takeover in mid-read.
2. **Do 80 readers finish the 200 GB in 0.50 floors, with no gap over half a second?** That needs a machine for each reader, and is asked only once the first is answered.
3. **What do they feel when the leader and the store in use are lost together?** The same machines answer it, with a shorter stretch.

The first run raised a fourth. On a noisy machine the store resent 1 to 2% of its bytes with the link a third empty, and each resending cut its slack.
**Are those packets lost at all, and what does the store gain by not believing them?** The lab's freezes stop a process and not its kernel, so they cause no resending.
The least that answers it is one store that feeds two small offices at once, each by another rule, so that both meet the same noise.

[The morning, finished](the-morning-finished.md) has the answers to all four.
