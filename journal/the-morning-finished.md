# The morning, finished

[The first runs at full size](the-whole-morning.md) never read all 200 GB, and kept the uplink 67% full. These runs answer [the questions](the-whole-morning.md#three-more-questions-for-separate-machines)
that were left once [the store's window](a-noisy-uplink.md) and [the office's upkeep](upkeep.md) had been mended.

**All 80 readers now finish, and 65 of them within 0.51 floors. The slowest took 0.74, and the longest gap was 2.6 s, so both of those goals are missed.** No byte was wrong and no save was lost.
Two attempts to do better showed no gain, so the product did not change.

The product was `970b66c2`, with the lab of `e63ad3a4`. Each figure is from one run. The machines were virtual, and their hosts took from none to two thirds of their processor time, changing by the minute.
Their tunnelled network took about as much processor as Rushes, and its packets were up to 60,000 bytes. Slow searches and the store's window were logged throughout.
[Each machine's processor and memory](the-morning-machines.md) are listed for every run.

## The machines

| Machines | Cores each | Ran |
|---|---|---|
| 80, and one more | 6; 2 | A reader each; the person who scrubs |
| 50 | 4 | The other 300 workstations of their office |
| 40 | 2 | The 720 workstations of the other two offices |
| 3; 2; 8 | 2; 8; 1 | The hub's replicas; the stores; the bucket |

Readers had four cores before. They used two at two thirds of the link, and the worst needed 1.7 times the median's, so six seemed the least. Each cache had 4 GiB and started full.
Each uplink had 1 Gbit/s and 20 ms, and a plain stream carried 123.1 MB/s. The 28,856 frames were coded to 96 GB, so the link allows 0.48 floors.
In the long run 1,064 workstations left, which is 4.6% a minute, and a third came back empty. None of the readers left.

## The figures

The stretch read the first 40 GB in a fresh studio of workstations. After 80 s the leader and the store in use were cut off from everything, for good. Times are in seconds, as half / 90% / the last of the readers.

| | Goal | The whole morning | The stretch, with the losses | |
|---|---|---|---|---|
| The floor; the link's limit | | 1,624; 779 | 324; 156 | |
| The first frame | | 0.8 / 0.9 / 1.4 | 0.6 / 0.8 / 1.3 | |
| Half | | 422 / 429 / 821 | 92 / 114 / 221 | |
| All | | 820 / 873 / 1,209 | 171 / 210 / two had read 91% when it was ended at 363 | |
| **Over the floor** | 0.50; 0.52 | **0.505 / 0.54 / 0.74** | **0.53 / 0.65 / about 1.2** | **Missed** |
| **Each reader's longest gap** | 0.5; 2 | **1.8 / 2.0 / 2.6** | **1.6 / 1.6 / 5.2.** At the loss, 1.5 | **Missed** |
| Copies pulled | 1.02 | 1.00 | About 1.01 | Met |
| Wrong bytes, or errors | None | None | None | Met |
| Saves read back right, on a machine that made none | All | All 22,856 | All 5,851, with the offices switched off | Met |
| Three copies back: typical; slowest 1%; the last | 5 | 1.2; 2.8; **7.3** | 1.1; 2.5; 3.2 | **Missed** at the last |
| A save returns: typical; slowest 1%; the last | | 0.005; 0.27; 6.4 | 0.005; 5.2; 8.2 | |
| It then commits: the same | | 0.15; 1.1; 8.0 | 0.23; 2.1; 8.1 | |
| A cold scrub: typical; slowest 1% | | 0.32; 2.4 | 0.26; 4.4 | |

The slowest repairs, saves and scrubs were not traced. Two of the 3,839 sampled blocks had no kept copy for a time. There were 428 rebirths, where 345 workstations had been frozen, and the lead never moved.
The median reader had 229 MiB after 5,000 frames, 259 after 20,000 and 259 at the end. The most that one grew was 1.32 times, and the most that one had was 320 MiB.

In the stretch the other store was sending 85 MB/s in the first two seconds after the cut, and 120 after that. Another replica led within two seconds or so.
**The old leader went on reporting `rushes_hub_is_leader 1`** for the remaining 280 s. By its text, the alert for a hub without a leader would stay silent if that replica were the only one left. Each replica now also samples whether a majority still answers it, and a test shows the gauge fall.

## Each miss

### The room is 8 s over its goal

The uplink was 95% full, and the room finished 41 s after the link's limit.

| Seconds of the run | MB/s | Seconds lost | Why |
|---|---|---|---|
| To 20 | 77 | 7 | The office left its first store for being slow. The second began at 6 to 9 MB/s, believing in a queue of 120 ms, and took five seconds to recover |
| To 220 | 112 | 17 | The rate fell by a quarter or more about every half minute, mostly with a sounding, and took two or three seconds to climb back |
| The rest | 120 | 15 | Probably stray resent packets, each of which cuts the slack. Two seconds in five had one, and the slack was under 10 ms in five of six |

The office then stayed with that store, though single workstations tried the other a few times in every ten seconds.

### The last readers had half a machine

| Taken by the host | Readers | Finished after, s |
|---|---|---|
| Under 15% | 51 | 820 to 864 |
| 15 to 25% | 21 | 820 to 881 |
| 25 to 35% | 5 | 848 to 941 |
| 46 to 49% | 3 | 1,079 to 1,209 |

The stretch's last eight lost 51 to 64%. The long run's last three spent about as much processor time on a byte as the others. But they were still a quarter idle, and had few long gaps.
So they probably wait for their host at each hand-over between the program, the kernel and the mount. That was not profiled.

### The gaps

The room waited over half a second 166 times, and over one second 32 times. **Of 298 blocks that held twenty readers or more up for half a second, 118 had their keeper on one of two machines,** which lost 45 and 48% to their hosts.
Those ran 12 of the office's 381 workstations. Ten such blocks were followed through the logs. In most, the keeper had the block well before the room did, as here:

| Seconds | |
|---|---|
| 0 | The starved keeper has the block, and the room begins to wait. The keeper's answers do not get out, but now and then one to a probe does |
| 0.55 | The next in rank has at last seen 200 ms of unbroken silence, and stands in. The store names the keeper |
| 1.1 | It has waited that keeper out again, and pulls the block itself |
| 1.2 | The room goes on |

The gaps of over 2.1 s were each one reader's own. In five of those six its disk had stalled for about as long, and in the other its host took 76%.
Two of them waited three and five seconds for a peer without hedging, so the mount itself stood still. It may have been writing its log to that disk, which was not shown.

## Two attempts, neither kept

### Standing in sooner

The gap is the worst miss, and that story suggests two cures. One build changed its rule every ten seconds by the clock, so that all three met the same machines. The full studio ran it for 190 s.

| A minute of each | Stand-ins | Second pulls | The room's waits of over 0.5 s; over 1 s | The longest, s | Seconds in waits of over 0.25 s |
|---|---|---|---|---|---|
| As it is | 29 | | 22; 4 | 1.85 | 32.0 |
| A stand-in that the store sends back to its silent keeper pulls at once | 31 | 10 | 25; 3 | 1.68 | 31.9 |
| That, and it stands in after 50 ms of silence | 1,231 | 23 | 21; 8 | 1.58 | 29.9 |

**No gain was shown.** The first cure acted ten times in a minute that had 63 waits, so the blocks that were followed, which were among the longest, are not the usual case.
The run was a poor one besides: 106 workstations started late, and for its first half the store also served the check of the last run's saves. Its 3,236 saves all read back right.

The cures were these lines in `swarm/src/rules/search.rs`, and `self.slow_silence` as the limit in `can_stand_in`:

```rust
// In handle_referred, before the holder is tried:
let is_silent = self.running.get(&Attempt::Ask(holder)).is_some_and(|it| it.1 > Pace::Prompt);
if self.is_standing_in && is_silent {
    self.pulls_at_once = true;
    return;
}
// First in next_attempt:
if std::mem::take(&mut self.pulls_at_once) && self.may_pull {
    return Some(Attempt::Pull);
}
```

What is left to try is to take the slots away from a keeper that is often late, as is done for a slow port. A port's test does not do it: the one verdict that was looked at was taken back within a second.

### Not believing resent packets

The guess was that a stalled machine makes TCP resend packets that were never lost. One store fed two offices of 66 at once, each by its own rule, and then the offices changed rules.

| MB/s over a minute or more | As it is | Resending ignored |
|---|---|---|
| The eastern office | 103 | 119 |
| The western office | 100 | 91 |
| Bytes resent, in the worst five seconds | About 1% | 18% |

**The guess was wrong.** Receivers reported only one in nine resent segments as needless, and without that signal the store floods the router. The gain in one office was a loss in the other.

## The rehearsals

Sixteen machines ran three readers and a scrubber among 52 workstations in three offices. Twelve of their office's sixteen shared one machine of four cores, which was too small.

| | Over the floor | The longest gap, s | |
|---|---|---|---|
| 2,400 frames | 0.55 to 0.58 | 0.57 | The link was full for 50 s. Then the packed machine lost nearly half its time to its host, the rate fell to a third, and the office tried the other store for a second |
| The same, with takeovers | 0.74, unfinished at 90 s | 0.87 | The packed machine was full. But the first store sent 50 to 70 MB/s, and the second sent 120 for the 20 s that the office used it. That is not explained |
| 1,200 frames of noise (goal 1.02) | 1.11 to **1.22** | 0.73 | The office changed stores twice, and pulled 1.024 copies. The last reader lost 58% to its host |

So one store can fill the link, but **an office does not always stay with it,** and goes back after 20 s even if the other is filling the link. Noise was not run at full size.

Two readers each had their mount killed once and [restarted](../docs/upgrading.md) once in mid-read. Neither got an error or a wrong byte. The slowest frames were 0.26 and 0.39 s round the crashes, and 0.27 and 0.59 s round the restarts.

All 290 saves of the first two runs read back right. **The third's 100 were not checked:** the check was started by mistake six seconds into the run, and the machines were gone before that was noticed. Nor were the 271 of the eastern and western offices, for which no check was run.

## What gives out first

These are reckoned from the long run, in which there were 18 saves a second and 50 departures a minute. Nothing larger has run.

| | What gives out first | Why |
|---|---|---|
| **5,000 workstations** | The hub's leader, since every workstation talks to it | It used a third of a core and sent 1.4 MB/s, and followers used 0.1 to 0.14. That is 1.5 cores if it grows with the workstations, and 7 if with workstations times changes. Its memory rose from 417 to 804 MiB without levelling, and to 1,109 once two more studios of workstations had joined |
| **Ten offices** | One store's port, unless [they have their own](several-stores.md) | Each office that reads takes 1 Gbit/s and 0.6 of a core, on top of 0.26 that each store spends on 1,100 idle workstations |
| Each of those offices, of 500 | Its worst keeper, and then its switch | Every keeper holds a share of every sequence, so the room's gaps are those of the slowest, and a larger office has a slower one. With caches of a terabyte, [repairs would fill the switch](placement-and-repair.md#what-gives-out-first-at-5000-workstations-and-1-pb) |
| **A billion files** | A backup, a new replica, or the copy after a purge | Each takes [one to two hours](hub-engine.md#a-billion-files-reckoned), and the last holds commits up. These runs add nothing to that |

## Repeating it

It needs Linux machines with FUSE, as in the first table, and twelve of two cores to write the sequence, which took 452 s. Each of the bucket's needs 14 GB of disk. Their clocks must agree.
Copy a release build, `scripts/morning` and the file from `rushes lab fleet stills` to each. The top of that script lists its steps, which any tool that runs a command on many machines can drive.

```sh
export ROLE=other NUMBER=7 ADDRESS=10.0.1.7 RECORDS=/srv/records OFFICE=soho COUNT=6 COUNT_COPIES=1
RUN=a AT=1799000000 FOR=30m FRAMES=28856 scripts/morning morning
```

Put a router between the servers and each office. On Linux, `tc qdisc add dev DEVICE root netem delay 10ms rate 1gbit limit 5000` on both of its ports should give such an uplink, though these runs had theirs from the machines' provider.
For the stretch, use `FRAMES=5760` and a new `RUN`. Then drop all traffic of the replica whose `rushes_hub_is_leader` is 1, and of the store whose `rushes_store_sent_bytes_total` is rising.
The traces came from `RUSHES_LOG=info,rushes_swarm::find=debug,rushes_store::uplink::window=trace`. All the runs here took 567 core-hours, and the long one about 300 of them.
