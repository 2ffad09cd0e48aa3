# Earlier figures

These figures are from `7010cf66` or before, and "now" and "today" mean the commit that each section names. [The manual](../docs/performance.md) has the present ones.

The figure that matters most is the slowest reader's time over the **floor**: the time that one plain
TCP stream takes to carry the sequence once over the uplink. Every byte read is checked.
[lab.md](../docs/lab.md) describes the benchmarks; they need root and a release build.

A cell lists every run, so **one number means one run**. Each run has its own seed. Each row or section names its commit.
`b4bd2a3` and `10a7bcf` differ from the release `87b3e4c` by a few fixes, and `5ed9e98` and the release `01544c6b` are newer.
Any other id of seven digits is older, and any other of eight lies between `01544c6b` and the release `e083d0a1`. Only the next three sections are from after that release.
`8cbe9d0` is the release before; one build of the lab drives both, through `--binary`, in turn on one machine.

Unless a section says otherwise, that is machine **A**: an idle virtual machine with 32 cores (AMD EPYC),
125 GB and BBR. † marks a run from a batch in which its host was busy, and †† one in which it was very busy.
Machine **B** is an idle virtual machine with 8 faster cores (AMD EPYC, AVX-512) and 32 GB.
Commands are `rushes lab bench …`, with `TMPDIR=/dev/shm` except for `single` and `everyday`.
[The journal](measurements.md) has the method's details and older commits' figures.

## 7010cf66 against 990f25c7

The [benchmarks](../docs/lab.md#benchmarks) need root and a release build. A root mount uses [passthrough](../docs/security.md#passthrough), as an artist's does with the package installed.
The crowds ran on one idle virtual machine and the rest on another, each with 32 AMD EPYC cores, no AVX-512, 128 GiB and Linux 6.18. Such machines differ by up to twofold from day to day, so compare within a row.

`7010cf66` and the release `990f25c7` took turns, three times each, with seed 1, after a warm-up of each that is not counted. The newer lab drove both, through `--binary`.
`STILLS` is a folder with a camera's raw frame, from which [the footage is made](../docs/lab.md#real-pictures).

```sh
export TMPDIR=/dev/shm
crowd="rushes lab bench crowd --rtt 20ms --tmpfs --case frames --pictures STILLS"
$crowd --size 4GiB --uplink 10gbit --lan 25gbit --readers 1      # also 2, and 4 with --own-cores
$crowd --size 512MiB --readers 16                                # 1 Gbit/s
rushes lab bench desk --case reads --cores 8 --pictures STILLS
rushes lab bench desk --case reads --cores 4 --frames 5000 --frame-size 300KB
env -u TMPDIR rushes lab bench single --tmpfs
```

A cell lists every run in order, so **one number means one run**. Linked rows and groups come from other builds, and the link gives their method. † marks a busy machine.

| | Goal | `7010cf66` | `990f25c7` | |
|---|---|---|---|---|
| **Cold DPX at 10 Gbit/s** | | | | |
| One reader, over the floor | 0.55 | 0.528, 0.530, 0.527 | 0.86, 0.88, 0.86 | Met |
| Its CPU seconds a GB | | 2.3, 2.5, 2.5 | 3.1, 3.0, 3.1 | |
| Its peak memory, MiB | 120 and eight frames: 173 | 223, 212, 225 | 152, 149, 156 | **Missed** |
| Two readers, over the floor | 0.55 | 0.570, 0.549, 0.565 | 0.98, 1.02, 0.95 | **Missed** twice |
| Their CPU seconds a GB | | 3.0, 2.9, 2.9 | 3.8, 3.9, 3.7 | |
| Four readers with eight cores each, over the floor | 0.70 | 0.78, 0.79, 0.77 | 1.12, 1.10, 1.00 | **Missed** |
| Their CPU seconds a GB | 2.6 | 3.3, 3.3, 3.2 | 4.3, 4.2, 4.0 | **Missed** |
| Uplink bytes over a plain copy's, in all nine runs | One coded copy | 0.48 | 0.48 | Met |
| [Late 4K frames](a-noisy-uplink.md#on-an-idle-machine) of 288, with a reader lost and the store restarted | None | 9, 3, 21 | | **Missed** |
| **Cold DPX at 1 Gbit/s** | | | | |
| Sixteen readers, over the floor | 0.50 | 0.502, 0.505, 0.507 | 0.531, 0.513, 0.517 | **Missed**, narrowly |
| Their longest gap, s | 0.5 | 0.06, 0.05, 0.07 | 0.10, 0.09, 0.08 | Met |
| Their CPU seconds a GB | 3 | 4.6, 4.7, 4.8 | 5.3, 5.2, 4.9 | **Missed** |
| **One desk in a warm office** | | | | |
| 4K DPX, with one thread on eight cores, GB/s | 3.4 | 3.24, 3.22, 3.31 | 2.06, 1.87, 1.76 | **Missed** |
| Its CPU seconds a GB | 1.5 | 2.0, 1.9, 1.9 | 2.7, 2.8, 2.9 | **Missed** |
| Its peak memory, MiB | 120 and eight frames: 390 | 270, 280, 264 | 133, 124, 119 | Met |
| Frames of 300 KB on four cores, a second | 3,000 | 1,460, 1,380, 1,530 | 970, 930, 920 | **Missed** |
| [A movie](ways-of-reading.md#on-an-idle-machine) by `sendfile`; mapped windows; rows: the median over plain reads' | 0.8 | 0.65; 0.53; 0.15 | | **Missed** |
| **One workstation, on noise and unshaped links** | | | | |
| A cold read, GB/s | 1.5 | 1.24, 1.26, 1.22 | 1.30, 1.23, 1.28 | **Missed** |
| A read from the local cache, GB/s | 2.4 | 1.63, 1.75, 1.58 | 1.63, 1.48, 1.50 | **Missed** |
| A large synced write, GB/s | 1.1 | 0.83, 0.89, 0.89 | 0.90, 0.83, 0.88 | **Missed** |
| The same on the bare disk | | 1.69, 1.87, 1.87 | 1.96, 1.78, 1.56 | |
| A synced save of 100 KB, p50, ms | 1.5 | 2.5, 2.6, 2.4 | 2.1, 2.7, 2.6 | **Missed** |
| Its p99, ms | 4 | 4.4, 4.6, 4.1 | 4.0, 4.7, 4.5 | **Missed** |
| A small save until a colleague reads it, p50, ms | 10 | 8.4, 8.8, 8.0 | 7.5, 9.2, 8.5 | Met |
| Small files created and synced, a second | 1,500 | 704, 668, 715 | 735, 599, 685 | **Missed** |
| A cold `ls -l` of 5,000 files, s | 0.2 | 0.13, 0.14, 0.13 | 0.13, 0.11, 0.10 | Met |
| A cold read of 4 KiB in mid-file, p50, ms | 5 | 4.0, 3.5, 4.0 | 3.6, 4.7, 4.4 | Met |
| Memory when idle, MiB | 30 | 46, 45, 44 | 42, 42, 42 | **Missed** |
| Its peak in the cold read, MiB | 120 | 170, 171, 169 | 166, 159, 165 | **Missed** |
| **[The hub at ten million files](hub-engine.md#ten-million-files), in a single run** | | | Did not end in 700 s | |
| Commits a second | 20,000 | 11,496 | | **Missed** |
| The p99 of a commit, and of a listing, over that at 100,000 files | 2 | 1.6; 1.1 | | Met |
| A replica's memory, MiB; its disk, bytes a file | 4,096; 600 | 1,460; 373 | | Met |
| Restarting a replica, s | 10 | 3.9 | | Met |
| After the leader dies: the first commit; the slowest, s | 2 | 1.39; 2.07 | | Met; **missed** |
| **Stores, farms and long sequences** | | | | |
| [A store slowed to 20 Mbit/s](several-stores.md#a-slow-store) beside a well one: time over a healthy read's, at 400 Mbit/s | 1.5 | 1.31†, 1.34† | 11 to 19† | Met |
| [One slowed to 150 Mbit/s](a-noisy-uplink.md#a-store-slowed-to-a-seventh), at 1 Gbit/s | 1.5 | 1.50†, 1.38†, 1.52† | | **Missed** once |
| Three offices with [their own stores](several-stores.md#stores-of-an-offices-own), over one alone | 1.1 | 1.07† | Not possible | Met |
| [24 starved nodes](busy-processors.md) load small files: bytes sent over bytes read | 3 | 1.5†, 1.6†, 1.7† | 23† | Met |
| [Memory after 100,000 frames](long-sequences.md#with-the-release-build), over that after 5,000: the writer; the reader | 1.2 | 1.9†; 1.20† | 3.8†; 1.9† | **Missed**; at the limit |
| **Pipelines and outages** | | | | |
| [A rez launch](waiting-for-the-hub.md) with `--wait-for-hub all`, over an ordinary mount's: three series | 1.3 | 1.6†, 2.0†, 3.0† | 26† | **Missed** |
| [A small save over S3](small-saves.md) 50 ms away, until it is read elsewhere, ms | 130 | 148†, 148†, 143† | 351†, 371†, 366† | **Missed** |
| [Small files imported](catching-up.md#small-files), a second | 1,000 | 470†, 482†, 383† | | **Missed** |
| [With the uplink cut](cut-office.md#a-colleagues-desk), the longest until a save shows at the next desk, s | 1 | 0.22† | Never | Met |
| [The longest pause](testing-takeover.md) as a mount restarts or crashes, s | 1 | 0.79†, 0.56†, 0.99† | Reads fail | Met |
| [400 reconnecting workstations](upkeep.md#goals-that-are-still-missed) are decided, s; with the leader killed | 3 | 4.3; 7.0 | | **Missed** |

The room of four is limited by [each program's waits](what-a-room-waits-for.md#the-limit). A lone workstation on noise is no quicker than the release.

### The first whole morning

Eighty readers, each on a virtual machine with four cores, read one cold 200 GB sequence of DPX over 1 Gbit/s, in a studio of 1,100 workstations with full caches. About 5% left each minute, and others saved.
A shorter run of 40 GB lost the hub's leader and the store in use together. Each is a single run of [`rushes lab fleet`](../docs/lab.md#the-whole-morning), on a patched development build.

| | Goal | 200 GB | 40 GB, with the losses | |
|---|---|---|---|---|
| Over the floor of what each had read: the median reader; the slowest | 0.50, or 0.52 with the losses | 0.72; 0.96 | 0.63; 1.01 | **Missed** |
| Readers who finished within the run's time | All | None; the furthest had 163 GB | 77 of 81 | **Missed** |
| The longest gap after the first frame, s | 0.5, or 2 with the losses | 7.8 | 2.9 | **Missed** |
| Copies pulled | 1.02 | 1.01 | 1.00 | Met |
| Wrong bytes; lost saves | None | None | None | Met |
| Until three copies are back, p99, s | 5 | 7.4 | 3.2 | **Missed** once |

The first column leaves out 23 readers who started late. Readers mostly waited, since the store kept the uplink only two thirds full. [The journal](the-whole-morning.md) shows where the time went. The store has [since been changed](a-noisy-uplink.md), and these runs were not repeated.

## 0849f8b1 against 990f25c7

The builds took turns, three times each, with seed 1 and the commands above, after a warm-up of each. The host was busiest during each build's third run.
The lab's caches for a crowd still had small pages. In this section † marks a busy machine and a development build.

| | Goal | `0849f8b1` | `990f25c7` | |
|---|---|---|---|---|
| **Cold DPX at 10 Gbit/s** | | | | |
| One reader, over the floor | 0.55 | 0.547, 0.573, 0.639 | 0.935, 0.963, 1.000 | **Missed** twice |
| Its CPU seconds a GB | | 2.7, 2.8, 3.1 | 3.4, 3.4, 3.6 | |
| Its peak memory, MiB | 120 and eight frames: 173 | 265, 259, 256 | 142, 141, 142 | **Missed** |
| Two readers, over the floor | 0.55 | 0.67, 0.63, 0.78 | 1.02, 1.08, 1.12 | **Missed** |
| Their CPU seconds a GB | | 3.6, 3.5, 3.8 | 4.0, 4.3, 4.4 | |
| Four readers with eight cores each, over the floor | 0.70 | 1.09, 1.05, 1.15 | 1.09, 1.13, 1.10 | **Missed** |
| Their CPU seconds a GB | 2.6 | 4.5, 4.4, 4.6 | 4.4, 4.5, 4.4 | **Missed** |
| Uplink bytes over a plain copy's, in all nine runs | One coded copy | 0.48 | 0.48 | Met |
| **Cold DPX at 1 Gbit/s** | | | | |
| Sixteen readers, over the floor | 0.50 | 0.504, 0.506, 0.505 | 0.513, 0.528, 0.524 | **Missed**, narrowly |
| Their longest gap, s | 0.5 | 0.05, 0.06, 0.06 | 0.11, 0.09, 0.08 | Met |
| Their CPU seconds a GB | 3 | 4.8, 5.0, 5.2 | 5.6, 5.5, 5.5 | **Missed** |
| **One desk in a warm office** | | | | |
| 4K DPX, with one thread on eight cores, GB/s | 3.4 | 3.21, 2.93, 2.68 | 2.13, 1.99, 1.71 | **Missed** |
| Its CPU seconds a GB | 1.5 | 1.8, 2.0, 2.2 | 2.4, 2.6, 3.2 | **Missed** |
| Its peak memory, MiB | 120 and eight frames: 390 | 280, 273, 262 | 132, 130, 121 | Met |
| Frames of 300 KB on four cores, a second | 3,000 | 2,150, 1,650, 1,490 | 900, 1,030, 900 | **Missed** |
| **One workstation, on noise and unshaped links** | | | Not run | |
| A cold read, GB/s | 1.5 | 1.37, 1.37, 1.21 | | **Missed** |
| A read from the local cache, GB/s | 2.4 | 1.93, 2.29, 1.63 | | **Missed** |
| A large synced write, GB/s | 1.1 | 0.93, 0.91, 0.78 | | **Missed** |
| The same on the bare disk | | 1.74, 1.86, 1.56 | | |
| A synced save of 100 KB, p50, ms | 1.5 | 2.3, 2.4, 2.5 | | **Missed** |
| Its p99, ms | 4 | 4.2, 4.4, 4.3 | | **Missed** |
| A small save until a colleague reads it, p50, ms | 10 | 9.3, 8.7, 9.3 | | Met |
| Small files created and synced, a second | 1,500 | 679, 697, 664 | | **Missed** |
| A cold `ls -l` of 5,000 files, s | 0.2 | 0.14, 0.10, 0.13 | | Met |
| A cold read of 4 KiB in mid-file, p50, ms | 5 | 3.6, 3.4, 4.1 | | Met |
| Memory when idle, MiB | 30 | 44, 44, 43 | | **Missed** |
| Its peak in the cold read, MiB | 120 | 177, 170, 174 | | **Missed** |
| **Stores and long sequences** | | | | |
| A store slowed to 150 Mbit/s, at 1 Gbit/s | 1.5 | 1.9† | | **Missed** |
| [Memory after 100,000 frames](long-sequences.md#measured), over that after 5,000, in a debug build: the writer; the reader | 1.2 | 2.6†; 1.4† | 3.8†; 1.9† | **Missed** |

## Against e083d0a1

This is what the fixes since that release cost. The builds took turns, three times each, on an idle 32-core virtual machine, with a folder bucket, seed 1 and no `TMPDIR`.
A cell has the median and the range. [The journal](measurements.md#the-fixes-after-e083d0a1) names the commit.

```sh
rushes lab bench crowd --readers 16 --size 512MiB --case frames
rushes lab bench write --case speed --size 1GiB --rounds 1
rushes lab bench turns --turns 20
```

| | Now | With `e083d0a1` |
|---|---|---|
| Crowd: the slowest reader over the floor | 1.010 (1.008 to 1.011) | 1.008 (1.008 to 1.013) |
| Writing 1 GiB, until `close` returns, s | 1.24 (1.07 to 1.27) | 1.17 (1.15 to 1.18) |
| Until it is archived, s | 1.36 (1.17 to 1.37) | 1.26 (1.22 to 1.27) |
| 100 KB save, until a colleague reads it, p50, ms | 18.1 (16.1 to 18.5) | 16.8 (16.3 to 20.2) |
| A turn at `flock`, p50, ms | 20.7 (20.6 to 22.9) | 20.2 (19.7 to 22.2) |
| At a lock file | 27.5 (23.4 to 27.6) | 24.9 (24.3 to 26.8) |
| At SQLite | 37.4 (33.3 to 37.8) | 36.1 (36.1 to 38.7) |

The ranges overlap in every row. The large write takes 4% more CPU, and the bare disk was 9% slower during the newer build's runs.
Cold `O_DIRECT` reads by AIO no longer overlap, so `O_DIRECT` figures below may not hold for such programs.

## Against 01544c6b

A commit now waits for the bucket. The builds took turns, three times each, with seed 1 and no `TMPDIR`, and every answer was right.
Here a cell has the median and, in brackets, the worst run, which often had a very busy host. [The journal](witness.md#what-it-costs) has every run.

```sh
rushes lab bench turns --turns 20              # and each again with --bucket-latency 50ms
rushes lab bench hub --files 100000 --for 5s
rushes lab bench handoff --tmpfs --size 256MiB
```

| | Folder | With `01544c6b` | S3, 50 ms away | With `01544c6b` |
|---|---|---|---|---|
| 100 KB save, until a colleague reads it, p50, ms | 15 (25) | 12 (25) | 336 (338) | 274 (291) |
| A turn at `flock`, p50, ms | 21 (33) | 15 (40) | 335 (339) | 275 (297) |
| At a lock file | 25 (44) | 13 (33) | 395 (396) | 224 (235) |
| At SQLite | 38 (52) | 30 (56) | 350 (353) | 295 (329) |
| Commits a second, flat out | 13,715 (13,711) | 11,061 (10,888) | 11,281 (8,665) | 11,104 (10,829) |
| Commit at 2,000 a second, p50, ms | 10 (11) | 3.9 (4.1) | 93 (97) | 3.6 (5.0) |
| Commits resume after the leader dies, s | 1.4 (1.5) | 1.3 (1.3) | 2.1 (2.8) | 1.3 (1.3) |
| A colleague has read a render, LAN-first, s | 0.71 (1.06) | 0.70 (0.97) | 0.74 (0.77) | 0.68 (1.71) |

The hub's rate meets its goal of losing at most a fifth. A commit may take one write to the bucket longer: that is met alone, and **missed** on a busy hub,
where it takes up to two, and on a folder 6 ms more. Over S3, failover **misses** its 2 s. In `single`, `crowd` and `bucket`, local saves and reads were as fast as before.

## Under the floor

```sh
rushes lab bench crowd --tmpfs --rtt 20ms --pictures STILLS --readers 80 --size 256MiB --uplink 250mbit --lan 2.5gbit
```

Eighty readers at `b4bd2a3`, with both links slowed four times. The footage is [made from real stills](../docs/lab.md#real-pictures), and no two
frames share bytes. For noise, `--case file` replaces `--pictures`.

| | Goal | Measured | `8cbe9d0` | |
|---|---|---|---|---|
| 10-bit DPX, from the raw frame: slowest over the floor | 0.50 | 0.634†, 0.582, 0.594† | 1.003, 1.004†, 1.031† | **Missed** |
| The same with `--cache 40MiB` | 0.50 | 0.614†, 0.582, 0.582† | | **Missed** |
| Its uplink bytes, over a plain copy | | 0.483 to 0.484 | 1.001 to 1.002 | |
| Its longest gap, s | | 0.40 to 0.55 | 0.31 to 0.54 | |
| Noise: slowest over the floor | 1.02 | 1.017†, 1.007, 1.008† | 1.005, 1.007†, 1.006† | Met |
| Its CPU seconds a GB | no more | 8.5†, 8.1, 8.6† | 8.6, 8.6†, 8.5† | Met |

**On DPX the test machine was the limit**, 96% busy: 0.50 allows 6.7 CPU seconds a GB on 32 cores, and the workstations alone took 7.1 to 7.7.
Small caches, which touch less new memory, made little difference. The journal has [the profile](cost-of-a-crowd.md#the-profile) and
[what would close the gap](cost-of-a-crowd.md#what-would-close-it). In a real room each reader has its own processor: see
[80 separate machines](#a-crowd-on-80-separate-machines).

### Other formats

```sh
rushes lab bench crowd --tmpfs --rtt 20ms --pictures STILLS --size 512MiB --format FORMAT    # 16 readers, 1 and 10 Gbit/s
```

At `c6bfff3`, or `4866091` where marked §.

| Footage | Goal | Slowest over the floor | Uplink bytes, over a plain copy | |
|---|---|---|---|---|
| 10-bit DPX, from the raw frame | 0.50 | 0.522††; written by oiiotool, 0.530† | 0.481 | **Missed** |
| 10-bit DPX, from photographs | 0.50 | 0.480 | 0.405 | Met |
| v210 movie | 0.52 | 0.480 | 0.448 | Met |
| Half-float EXR | 0.62 | 0.621; written by oiiotool, 0.628† | 0.613 | **Missed**, narrowly |
| 16-bit TIFF | 0.72 | 0.712† | 0.696 | Met |
| 16-bit DPX | 0.72 | 0.756§† | 0.697 | **Missed** |
| ProRes | 1.02 | 1.015† | 1.002 | Met |
| Compressed EXR | 1.02 | 1.393††, 1.000§† | 1.003 | **Missed** once, not traced |

These readers finish in 2 to 3 s, so the start counts, and on DPX the machine was 73 to 86% busy.

### A second version

The command for other formats, with `--case v2-shot` and so on, at `c6bfff3`. The first version is in the office.

| | Goal | Uplink bytes | Time over the floor | `8cbe9d0`: bytes; time |
|---|---|---|---|---|
| ProRes, one shot in ten changed | 0.15 | 0.100, 0.100† | 0.42, 0.40† | 0.60; 0.70 |
| DNxHR, the same | 0.15 | 0.119, 0.119† | 0.41, 0.41† | 1.00; 0.98 |
| ProRes: trimmed; retitled; `+faststart` | 0.05 | 0.002; 0.000; 0.000 | 0.38; 0.38; 0.37 | |

The goals are met in bytes and **missed** in time. The test machine was the limit, about 90% busy with 16 readers passing 8 GiB between them.

### What it costs

`handoff --tmpfs --size 1GiB --pictures STILLS`, at `c6bfff3`.

| | Goal | Measured | `8cbe9d0` | |
|---|---|---|---|---|
| Writing 1 GiB of DPX, until `close` returns, s | no slower | 2.55†, 2.62†† | 2.19, 2.52 | **Missed** |
| Until a colleague has read it, s | no slower | 4.17†, 4.17†† | 3.85, 4.17 | **Missed** once |
| Until it is archived, s | | 5.2†, 5.1†† | 9.5, 9.5 | |
| Cold 4 KiB read in mid-file ([`single`](#one-workstation), noise, `10a7bcf`), most MiB moved | 1.25 | 0.99, 0.99, 0.99 | 1.08, 1.08, 1.08 | Met here; **missed** across a cut |

[Playing](#playing) has a reader's cost. Coding takes about
2.8 CPU seconds for each GB saved. See the journal on [the codec](picture-codec.md#what-is-left) and on
[a reader's CPU](cost-of-a-crowd.md#what-was-kept). About one 4 KiB read in 180
[lies across two blocks](cost-of-a-crowd.md#a-cold-4-kib-read-across-a-cut), and moves both: 1.55 and 1.68 MiB in two other runs.

## A real morning

`morning --tmpfs --case CASE`: 1 and 10 Gbit/s, with a 20 ms round trip. Other commands are in their rows.
`crowd` there has `--tmpfs --rtt 20ms --case file`. At `b4bd2a3`:

| | Goal | Measured | `8cbe9d0` | |
|---|---|---|---|---|
| `scrub`: a scrub or first frame, p99, s | 0.3 | 0.245†, 0.241, 0.231† | 1.42, 1.67†, 1.51† | Met |
| Its longest wait for a MiB, s | | 1.81†, 0.21, 0.45† | 0.45, 0.65†, 0.61† | |
| `timeline`: a seek, p99, s | 0.15 | 0.085†, 0.105† | 0.42 | Met |
| Its late frames, of 3,900 | 0 | 0†, 0† | 61 | Met |
| Its uplink bytes, over the bytes read | 1.2 | 1.08†, 1.09† | 1.69 | Met |
| `spread`: slowest over the floor | 1.10 | 1.107†, 1.106† | 1.187† | **Missed**, narrowly |
| Its longest wait for a MiB, over a fair share | 2 | 4.3†, 4.3† | 8.7† | **Missed** |
| `streams`: memory with 200 files being read, MiB | 200 | 98 | | Met |
| `mixed`: p99 of scrubs and of first frames, s | | 0.34; 0.17 | | |
| Its late frames, of 902; its uplink bytes, over the bytes read | | 0; 1.21 | | |
| The 80 above on noise, with `--switches 4`: over the floor | 1.05 | 1.009†, 1.030† | 6.1† | Met |
| Its copies pulled | one | 1.004†, 1.005† | 4.75† | Met |
| `crowd`: CPU seconds a GB, 16 readers | 3 | 5.8†, 5.9, 5.9† | 5.6, 6.1†, 5.9† | **Missed** |

| At older commits | Commit | Goal | Measured | |
|---|---|---|---|---|
| `crowd --readers 8 --idle 24 --slow-ports 2 --size 512MiB`: over the floor; gap, s | `c6bfff3` | 1.03; 0.5 | 1.007††; 0.19 | Met |
| `crowd --rtt 80ms --congestion reno` | `4866091` | 1.10 | 1.010, 1.019† | Met |
| `bucket --rounds 2`: share of the link | `4866091` | 0.9 | 0.96†, 0.98† | Met |

- **`spread`**: in traced runs, the longest wait is for the first MiB, which needs a listing, a root and up to two blocks. A perfect store would take
  about 2.6 shares. The slowest reader is still checking bytes after the link has finished. See [the traces](due-times.md#different-starts-traced).
- **The wait of 1.81 s** in `scrub` was a loader's, and was not traced.
- **CPU**: the journal has profiles on [noise](read-path.md#where-the-cpu-goes) and on [DPX](cost-of-a-crowd.md#the-profile).
- The office of 240 is with [the separate machines](#a-crowd-on-80-separate-machines).

### Rooms of unknown programs

`morning --tmpfs --cache 768MiB --rounds 1 --case CASE`, with full caches, seven rooms at a time on 32 cores. Seeds are 622 to 627, the odd ones with
`--uplink 500mbit --length 0.5`. Each figure is the worst of the six, with how many met the goal. [The journal](debts.md) has the costs.

| | Goal | `14412751` | `01544c6b` | |
|---|---|---|---|---|
| `strangers`: slowest scrub, over its time on an idle link | 3 | 2.6 (6) | 17.2 (0) | Met here |
| Its players' lateness, s | 0 | 0 (6) | 3.21 (2) | Met here |
| `loaders`: slowest over the floor | 1.08 | 1.34 (0) | 1.40 (0) | **Missed** |
| `layers`: uplink bytes over bytes read | 1.3 | 1.31 (3) | 2.33 (1) | **Missed**, narrowly |

At `924e79ad`, with empty caches and seeds 101 to 110, `strangers` **missed** both goals, with 5.2 and 1.02 s, and nothing since was aimed at those. `steps` pulled at most 1.45 times what it read, within its goal of 1.5.

## Outages during a crowd

`crowd --tmpfs --rtt 20ms --size 512MiB --case file+WORD` at `61eae76`: 16 readers, and a floor of about 4.5 s. No reader got an error.

| Word | Goal | Longest gap, s | Over the floor | Copies pulled | |
|---|---|---|---|---|---|
| `restart` of the store | A gap of 1 s | 0.25 | 1.04 | 1.01 | Met |
| `uplink` cut for 2 s | 3 s | 2.30 | 1.47 | 1.01 | Met |
| `throttle` by the bucket for 2 s | 3 s | 1.66 | 1.34 | 1.02 | Met |
| `store-lost`; `store-frozen` | 1 s | 0.55; 0.11 | 1.10; 1.00 | 1.00 | Met |
| `cables` of a quarter cut for 2 s | 1.1 copies | 2.35 | 1.04 | 1.01 | Met |

In `bucket --rounds 1`, a save read back no data. A sparse 200 GB file committed 0.13 s after its last block (goal 5 s). One changed byte of it
took 0.2 s, or 0.4 s after a restart (goal 1 s). Both predate today's receipts.

## Everyday work

`everyday` at `10a7bcf` on machine B, on one disk: a 1 Gbit/s uplink with a 20 ms round trip. Figures of `8cbe9d0` in brackets are from machine A.

| | Goal | Measured | `8cbe9d0` | |
|---|---|---|---|---|
| rsync of 20,000 small files, s (1.1 locally) | 12 | 31, 31, 33 | 51 | **Missed** |
| 100 SQLite SELECTs, s | 0.3 | 0.08, 0.08, 0.09 | (6.8) | Met |
| 300 appends to a 1.5 MB log, MB stored | 5 | 0.26, 0.27, 0.26 | (159) | Met |
| Cold `find`, 2,000 folders and 20,000 files, s | 1 | 0.75, 0.88, 0.69 | 47 | Met |
| The same again, warm, s | | 0.26, 0.36, 0.27 | 0.76 | |
| A cold path through six folders, ms | | 71, 71, 75 | | |
| 300 cold small files, in order, s | 1 | 0.16, 0.19, 0.19 | (7.0) | Met |
| In 30 folders | 1 | 0.20, 0.20, 0.21 | (7.6) | Met |
| Shuffled | 1 | 0.82, 0.93, 0.96 | (7.0) | Met, narrowly |
| One in ten of a folder, at random | 1 | 6.0, 5.5, 5.7 | (7.0) | **Missed** |
| Memory with 50,000 files listed, MiB | 120 | 99 | (82) | Met |
| Memory after writing them, MiB | | 268 | (171) | |

- **rsync** waits for 13 requests and two syncs a file, which alone take longer than the goal allows. See [the journal](opening-a-project.md#what-rsync-costs).
- **A cold `find`** spends about 0.3 s on round trips, and most of the rest on its own calls. On a busier host it once took 1.10 s. See the journal on
  [folders](opening-a-project.md#from-2-s-to-under-1) and [small requests](small-requests.md).
- **Small files** may fetch twice the bytes read plus 1 MiB, and every run fetched less. That allowance leaves a round trip for most
  files picked at random. See [the journal](opening-a-project.md#small-files).

## A crowd on 80 separate machines

Each reader is a virtual machine with 4 cores and a 3 GiB cache. The uplink is capped at 1 Gbit/s with a 20 ms round trip.
The network is tunnelled, with 60,000-byte packets, and its speed and the processors' differ from day to day.

```sh
rushes lab footage FOOTAGE --pictures STILLS --size 2GiB --seed N [--format FORMAT]
rushes lab write MOUNT/film --footage FOOTAGE
rushes lab read MOUNT/film --footage FOOTAGE --start-at TIME    # on every reader
```

The readers ran `10a7bcf`, and the store and hub ran `b4bd2a3`. No machine was left out. The floor is 17.55 s for 2 GiB, and 7.3 s for `spread`,
timed to a machine that could fill the uplink. With faults, two readers are killed and two frozen, 2.8 to 5.0 s in, and they stay away.
No other reader failed in any run.

| At `10a7bcf` | Goal | Slowest over the floor | Median reader | Longest gap, s | |
|---|---|---|---|---|---|
| 10-bit DPX, from the raw frame | 0.50 | 0.488, 0.487, 0.487 | 0.486, 0.485, 0.485 | 0.19, 0.16, 0.17 | Met |
| With faults | | 0.495 | 0.489 | 0.38 | |
| The first run's footage, with readers at `b4bd2a3` and empty caches | 0.50 | 0.667 | 0.525 | 0.35 | **Missed** |
| `spread`: each starts at a different frame, 857 MiB | 1.10 | 1.12 | 1.08 | 4.2 | **Missed** |

The uplink carried 0.481 to 0.483 of a plain copy for DPX, and 1.003 for `spread`. The median reader spent 5.0 to 5.6 CPU seconds for each GB.
The highest peak of memory was 112 MiB in the first crowd, and 136 MiB after four in a row.
The longest wait in `spread` was 6.3 times a fair share, against a goal of 2. It has not been traced.

The network was uneven: of three readers timed alone, one got only 0.5 Gbit/s from the store. On such a network `b4bd2a3`
[ties a few readers to one slow neighbour](eighty-machines.md#readers-who-depend-on-one-neighbour). In nine more runs on other machines,
its slowest reader of DPX took 0.63 to 0.77. Noise took 0.989 there, against a goal of 1.02, and has not been run at `10a7bcf`.

At `7e25f98`, on other machines again, every pair that was timed got 1 to 2 Gbit/s, and the floor was 17.5 s.
The rows marked ‡ had one machine with a slow port, which made
[other runs of that series](eighty-machines.md#the-figures-at-7e25f98) slower.

| At `7e25f98` | Goal | Slowest over the floor | Uplink bytes | Longest gap, s |
|---|---|---|---|---|
| 10-bit DPX, from photographs ‡ | 0.50 | 0.408 | 0.405 | 0.15 |
| v210 movie | 0.52 | 0.452; 0.573 ‡ | 0.449 | 0.23 |
| Half-float EXR ‡ | 0.62 | 0.612 | 0.614 | 0.35 |
| 16-bit DPX ‡ | 0.72 | 0.694 | 0.698 | 0.65 |
| 10-bit DPX from the raw frame, with `8cbe9d0` ‡ | | 0.997 | 1.000 | 0.22 |
| `spread`, with `8cbe9d0` | | 1.91; 2.52 ‡ | 1.003 | 1.84 |

### In an office of 240

160 idle machines join, each with one core and a 2 GiB cache. Twelve machines, four of them readers, are killed or frozen within 9 s.

| | Commit | Slowest, over the time of its coded bytes | Longest gap, s | |
|---|---|---|---|---|
| Goal | | 1.04 | 0.75 | |
| Noise, begun 13 s after the idle machines joined | `b4bd2a3` | 1.23 | 1.02 | **Missed**, by every reader alike; not traced |
| 16-bit DPX, begun two minutes after they joined | `7e25f98` | 1.00 | 0.79 | The gap is **missed** |
| 10-bit DPX; no losses, but three readers' disks held to 10 MiB/s and 100 operations a second | `7e25f98` | 1.11 | 0.64 | Those three kept up. One other reader was 0.8 s behind the rest |

In the first row the uplink carried 1.013 copies, and the highest peak of memory was 160 MiB.

At `7e25f98`, the `mixed` room (`rushes lab room`, `--people 80`) lost twelve machines at its peak, and 76 people finished. As drawn, it asks
for more urgent bytes than the link can carry. With `--uplink 500mbit` its people work at half pace, and it fits.
`8cbe9d0` had an office of 232.

| | Seed 14, as drawn | With `8cbe9d0` | Seed 15, half pace | With `8cbe9d0` |
|---|---|---|---|---|
| Late frames, of about 6,000 | 232 | 248 | 3 | 0 |
| Scrub p50, ms; p99, s | 33; 5.3 | 43; 4.5 | 21; 0.54 | 20; 1.64 |
| First frame p50, ms; slowest, s | 154; 9.9 | 142; 5.9 | 166; 2.9 | 173; 3.5 |
| Longest wait while loading, s | 9.9 | 2.5 | 1.0 | 0.7 |
| Uplink bytes, over distinct bytes | 1.03 | 1.02 | 1.02 | 1.08 |

**The overloaded room was no better than with `8cbe9d0`, and its longest waits were worse.** The store's
[order under overload](overload.md) has changed since, and has not been measured on separate machines. In the run of seed 15 at
`7e25f98`, six machines were cut off and six lost power; in the others they were killed or frozen. The two readers that
were cut off got EIO. See [the journal](eighty-machines.md).

## A crowd on noise

The commands of [Under the floor](#under-the-floor) with `--case` in place of `--pictures`; the 16 read 1 GiB. The goals for every row are 1.02 for uplink bytes,
1.5 for the busiest machine's upload over the sequence's size, and 0.15 s for the slowest first byte.
`f7db11f` is older than `8cbe9d0`, and its rows have no added round trip.

| Readers | Case | Commit | Goal | Slowest over the floor | Uplink bytes | Busiest upload | First byte, s |
|---|---|---|---|---|---|---|---|
| 80 | `file` | `b4bd2a3` | 1.05 | 1.017†, 1.007, 1.008† | 1.004 | 1.24 at most | 0.07 |
| 80 | `file`, `--rtt 80ms` | `4866091` | 1.10 | 1.050† | 1.006 | 1.16 | 0.19: **missed** |
| 16 | `file` | `b4bd2a3` | 1.05 | 1.001†, 1.005, 1.001† | 1.002 | 1.05 at most | 0.05 |
| 16 | `file+bystander` | `b4bd2a3` | | 1.028† | 1.030, with its own | 1.04 | 0.05 |
| 80 | `frames`; staggered | `f7db11f` | 1.05 | 1.034†; 1.029† | 1.005 | 1.29 | 0.06; 0.10 |
| 80 | `file+churn` | `f7db11f` | 1.10 | 1.059† | 1.004 | 1.17 | 0.04 |
| 80 | `file`, `--cache 64MiB` | `f7db11f` | 1.10 | 1.009† | 1.004 | 1.20 | 0.04 |
| 16 | `file+warm` | `f7db11f` | 0.2 | 0.33†, 0.36†, 0.38†: **missed** | under 0.001 | 1.31 at most | 0.01 |

The bystander's goal is a p99 of 140 ms. It was 46 ms for a cold 100 KB file, and 146 ms for a seek, which **misses** it. With `8cbe9d0` they were
151 and 186 ms. A run has at most 20 seeks, so their p99 is the slowest. In [another run's trace](due-times.md#the-standing-rows) that was
the first, which needs a listing, a root and a block while the crowd is starting.

- **The first byte at 80 ms** takes two round trips, which alone are over the goal.
- **On a long uplink the crowd's connections are primed, and the floor's is not.** See [the journal](sharing-the-uplink.md#cold-connections).
- **Warm**: the test machine was the limit, 96% busy. See [the journal](read-path.md#what-limits-each-rate).

### Known limits of the uplink's controller

- A link that becomes slower, or a route that lengthens, is noticed only while pulls are waiting, and costs about
  two seconds. Uploads make no such check: their queue can stay up to twelve times too long until the store restarts.
- An upload beside a crowd runs at about 60% of the link.
- In an office of one or two machines, the first large read after connecting needs about 1.3 s to fill a link of 80 ms,
  while further connections are opened.
- On a busy uplink, `cp`, `rsync` and the like get an eighth of a loader's share. A program that loads and scrubs at once scrubs on a loader's share.
- Beyond their first 20 MiB, seeks get five ninths of a busy uplink, so the largest first frames wait longest.
- Machines that are starved of CPU for half a second look dead, and blocks that only they hold are pulled again. Forty readers
  on two cores [pulled 1.6 to 2.2 copies](crossing-once.md#what-is-left). A read can then fail with EIO, if the store seems silent too.

See [the journal](sharing-the-uplink.md).

## Beside the rivals

`scripts/compare --pictures STILLS --size-mib 64` at `c6bfff3`††: one cold v210 movie, a 250 Mbit/s uplink, 2.5 Gbit/s ports and
no delay. rclone and Varnish use compression. Slowest over the floor, one run of each:

| Readers | Rushes | libtorrent | One Varnish box | rclone mount |
|---|---|---|---|---|
| 4 | 0.46 | 1.98 | 0.90 | 3.73 |
| 16 | 0.46 | 4.76 | 1.71 | not run |
| 80 | 0.64 | 4.77 | 7.19 | not run |

libtorrent reads out of order and has no mount. Varnish is bound by its one port. The plot is of 128 MiB of noise on the
same links, at `6657c77`; [the journal](measurements.md#beside-the-rivals) has its figures.

![The slowest reader's time against the number of readers, on noise](../docs/crowd.svg)

## Playing

At `14412751` on a Zen 3, with full caches and seeds 311 to 313; the builds took turns. The frames are 4K DPX of 10 bits, and one is late after 0.5 s.

```sh
rushes lab bench crowd --readers 4 --uplink 10gbit --lan 25gbit --rtt 20ms --pictures STILLS --4k-frames 144
rushes lab bench desk --pictures STILLS --cores 4,8
```

| A room of four, cold | Goal | Measured | `01544c6b` | |
|---|---|---|---|---|
| Slowest over the floor | 0.55 | 1.01, 1.10, 0.98 | 1.80, 1.68, 1.67 | **Missed** |
| A workstation's CPU seconds a GB | | 4.0, 4.3, 3.9 | 8.0, 6.6, 6.5 | |
| With `--own-cores`, over the floor | 0.55 | 0.96, 0.92, 0.90 | 1.50, 1.55, 1.56 | **Missed** |
| On noise, `--case frames --size 3GiB` | 1.05 | 1.36, 1.52, 1.34 | 1.97, 1.93, 1.90 | **Missed** |
| Its copies pulled | 1.02 | 1.03, 1.11, 1.02 | 1.02, 1.00, 1.01 | **Missed** twice |
| Its peak memory, MiB | 135 more | 253, 257, 260 | 157, 146, 146 | Met |
| One reader of it, with `--bucket-latency 20ms` | 1.05 | 1.35, 1.39, 1.36 | | **Missed** |
| DPX with `--fps 24`: late, of 576 | 0 | 0, 0, 0 | | Met |
| Its first frame, s | 0.5 | 0.19, 0.19, 0.20 | | Met |
| With `--own-cores --case frames+churn+restart` too: late, of 432 | 0 | 0, 125, 0 | | **Missed** once |
| Its longest gap, s | 1 | 0.22, 1.05, 0.07 | | **Missed** once |

The room is [bound by its readers' processors](ten-gigabits.md). In the same runs, with `--tmpfs`, 16 readers of DPX at 1 Gbit/s took 0.518, 0.529 and 0.518 floors (`01544c6b`: 0.516, 0.518, 0.518),
and 80 of noise frames at a quarter rate 1.046, 1.021 and 1.020 (1.038, 1.018, 1.041).

| One desk in a warm office, GB/s | Goal | Measured | `01544c6b` | |
|---|---|---|---|---|
| One thread, four cores | 3 | 1.79, 1.81, 1.98 | 1.04, 1.06, 1.02 | **Missed** |
| Its CPU seconds a GB | 1.2 | 2.02, 1.95, 1.80 | 3.28, 3.20, 3.30 | **Missed** |
| Its peers' CPU seconds a GB | 0.5 | 0.60, 0.62, 0.58 | 1.08, 1.10, 1.12 | **Missed** |
| One thread, eight cores | 5 | 2.24, 2.11, 2.14 | 1.34, 1.24, 1.29 | **Missed** |
| Four threads, eight cores | | 3.23, 3.30, 3.09 | 1.58, 1.58, 1.50 | |
| Its peak memory, MiB | 135 more | 141, 143, 148 | 115, 112, 110 | Met |
| Eight cores, medians: `O_DIRECT`; a mapping; rows; `sendfile` | | 2.88; 2.24; 1.35; 1.22 | 1.34; 0.89; 1.09; 1.04 | |
| Noise at `601b6d56`, over MooseFS (`scripts/compare desk --frames 60`): one thread; four | 4; 2 | 2.3; 1.2 | | **Missed** |

[The journal](events-per-block.md) has the limits. In `play` at `c6bfff3`†, a header scan met its goals, with 65 KiB a frame and 1,159 frames a second.

## One workstation

`single` at `10a7bcf` on machine B, on unshaped links and noise.

| | Goal | Measured | `8cbe9d0` | |
|---|---|---|---|---|
| Cold sequential read, GB/s | 1.5 | 1.74, 1.91, 1.93 | 1.81, 1.79, 1.80 | Met |
| Read from the local cache, GB/s | 2.4 | 3.05, 2.80, 2.55 | 3.39, 2.98, 3.16 | Met |
| Large write, synced, GB/s | 1.1 | 1.47, 0.46, 0.65 | 0.32, 0.31, 0.29 | **Missed** twice |
| The same on the bare disk | | 1.31, 0.96, 1.01 | 0.33, 0.31, 0.35 | |
| 100 KB save, synced, p50, ms | 1.5 | 1.11, 1.33, 1.11 | 1.12, 1.18, 1.26 | Met |
| Its p99, ms | 4 | 3.1, 3.7, 3.0 | 2.1, 3.4, 3.7 | Met |
| Small files created a second, synced | 1,500 | 1,464, 1,112, 1,381 | 1,387, 1,334, 1,099 | **Missed** |
| Cold `ls -l` of 5,000 files, s | 0.2 | 0.10, 0.10, 0.09 | 0.09, 0.09, 0.08 | Met |
| Cold 4 KiB read in mid-file, p50, ms | 5 | 2.4, 2.6, 2.9 | 2.3, 2.7, 2.7 | Met |
| Small save readable on another workstation, p50, ms | 10 | 7.0, 7.4, 6.9 | 6.5, 7.3, 7.3 | Met |
| Memory, idle, MiB | 30 | 29.6, 31.0, 31.6 | 26.3, 25.1, 25.0 | **Missed** twice, not traced |
| Memory, streaming, MiB | 120 | 119, 117, 119 | 116, 114, 112 | Met, narrowly |
| Offline, an uncached read fails in, ms | 50 | 0.3, 0.4, 0.6 | 0.4, 0.3, 0.5 | Met |
| The same after a silent cut, s | 2 | 1.9, 1.9, 1.9 | 1.5, 1.7, 1.3 | Met |

- **Reads and small saves meet their goals because the machine is faster**, as they do with `8cbe9d0`. On machine A
  [both builds missed](measurements.md#earlier-commits-against-8cbe9d0) the goals for reads, at `4866091`, and that commit missed those for small saves.
  Reads are [bound by the processor](read-path.md#what-limits-each-rate), one request at a time.
- **The large writes cannot be compared.** The bare disk was three times slower in each run of `8cbe9d0`, which always went first.
- The journal has the profiles of [writes and small saves](write-path.md#what-is-still-missed-and-why), of
  [small requests](small-requests.md) and of [memory](cost-of-a-crowd.md#memory-that-grew-with-every-crowd).

## Large saves

`write` at `ced7db16`, in turn with `01544c6b`, on an idle 32-core machine. The disk in the first rows is a tmpfs with 66 MiB free, behind 1 Gbit/s.

| | Goal | Measured | `01544c6b` | |
|---|---|---|---|---|
| A 640 MiB movie, until sent, over the floor | Saved | 1.18, 1.15, 1.25 | ENOSPC | Met |
| The same in frames | Saved | 1.08, 1.07, 1.08 | ENOSPC | Met |
| S3 requests until one changed byte of 512 MiB commits | 50 | 30, 31, 32 | 702, 702, 703 | Met |
| Those for each MiB of a recording that syncs, median: 128 MiB; 512 | Level | 9.0; 8.9 | 11; 27 | Met |
| Bytes that `admin verify` reads of that, over its size | 1 | 1.04 | 17 | Met |
| 768 MiB of noise, until sent, over the bare disk | 0.85 | 0.52, 0.42, 0.47 | 2.04 (a slow disk), 0.57, 0.51 | **Missed** |
| 384 MiB of DPX | 0.55 | 0.26, 0.30, 0.32 | 0.30, 0.31, 0.33 | **Missed** |
| `everyday --case project --files 1200`: rsync, s | 1.5 | 5.2, 4.5, 4.7 | 4.1, 4.5, 4.5 | **Missed** |

## Full caches

At `cb15238d`, in turn with `01544c6b`. These ran side by side, and the host was very busy in the second run of each, and the third of `01544c6b`.

```sh
rushes lab bench day --gap 300ms
rushes lab bench crowd --readers 4 --idle 4 --size 1GiB --cache 64MiB --case frames
rushes lab bench write --case window --size 640MiB    # no TMPDIR, here and below
rushes lab bench cache --time 5s                      # 8 million blocks, without their bytes
```

| | Goal | Measured | `01544c6b` | |
|---|---|---|---|---|
| `day`: repair outside the working set, % | 0 | 0, 0, 0 | 92, 92, 90 | Met |
| Today's work on no running machine at night, % | 1 | 0, 0, 0 | 62, 67, 67 | Met |
| Last night's new version pulled at nine, % | 0 | 0, 0, 0 | 100, 100, 100 | Met |
| The evening's slowest shutdown, s | | 0.28, 1.4, 0.79 | 0.04, 0.22, 0.15 | |
| `crowd`: background copies of each byte | 2 | 0.31, 0.38, 0.29 | 8.2, 7.8, 7.6 | Met |
| `write`: a 31 MiB cache afterwards, MiB | Kept | 29, 29, 29 | ENOSPC | Met |
| Its movie, over the floor | | 1.55, 1.66, 1.55 | ENOSPC | |
| `cache`: until mounted, s | 2 | 0.59, 0.84, 0.59 | 24, 30 | Met |
| Memory, MiB | 600 | 462, 466, 466 | 1,906, 1,896 | Met |
| Idle, % of a core | 1 | 0.8, 1.0, 0.8 | 62, 95 | Met, narrowly |
| A colleague's small read, p99, ms | 10 | 4.5, 18, 19 | 20, 40 | **Missed** twice |

One run of `cache` with `01544c6b` was stopped after 150 s.

```sh
rushes lab bench crowd --rounds 1 --tmpfs --rtt 20ms --pictures STILLS --readers 80 --idle 253 \
  --size 256MiB --cache 128MiB --uplink 250mbit --lan 2.5gbit --case frames+churn --seed 9101    # to 9103
```

| | Goal | `6df9b110` | `01544c6b`, in turn | |
|---|---|---|---|---|
| 80 readers among 333, with churn: DPX over the floor; longest gap, s | 0.52; 0.5 | 0.91, 0.64, 2.63; 1.17, 0.62, 3.18 | 4.47, 3.54; 6.53, 4.18 | **Missed** |

The processors were the limit: 32 cores, 90 to 99% busy. In the third pair the host was very busy too, and `01544c6b` was stopped after 140 s.

## Many names

`rushes lab bench names`, also with `--names 2000000`, on loopback and tmpfs. Each figure is the median of three seeds, and the worst.
`a44f1d94` had 8 cores, with other benchmarks on the rest. `01544c6b` was measured earlier, with one seed on 32 idle cores.

| | Goal | `a44f1d94` | `01544c6b` |
|---|---|---|---|
| After two `find`s over 2 million files: memory, MiB; restart, s | 300; 2 | 296 (318); 0.46 (0.68) | |
| The second `find`, CPU s; another program's longest wait, ms | 30; 50 | 22 (35); 29 (61) | |
| Over 200,000 files: the first `find`; the second, CPU s | | 2.6 (2.8); 0.98 (1.1) | 8.2 (8.2); 0.84 (0.93) |
| One cold frame of 100,000: s; MB | 0.1; 0.2 | 0.015 (0.019); 0.05 | 1.3 (1.7); 9.3 |
| `ls -l` there afterwards, s | | 2.0 (2.2) | 0.92 (1.1) |
| A pin of 300,000 files with a save a second, % of a core: a colleague's; one's own | 2 | **Missed:** 2.3 (2.6); 1.6 (1.9) | 24; 25, with 30,000 |
| A colleague's save until `inotifywait` hears, ms: a new watch; later | 100 | 15 (21); 6 (14) | Never |
| 10,000 frames in 10 s in a listed folder, the mount's CPU s: unwatched; watched | | 0.63 (0.66); 2.6 (3.2) | |

## Churn

`TMPDIR=/dev/shm rushes lab bench churn`: 1,000 workstation processes in 3 offices, 5% of them leaving each
minute for 10 minutes. The readers and savers themselves never leave. Each office's working set is 1 GiB, so the run times
detection rather than copying. It needs about 80 GB of memory, and the machine nearly to itself. One run at `4ce906f`, 40% busy:

| | Goal | Measured | |
|---|---|---|---|
| Failed or wrong reads | 0 | 0 of over 209,000 | Met |
| Lost saves | 0 | 0 of 3,843 | Met |
| Longest gap, block in the office, ms | 250 | 274 (p99 18) | **Missed** |
| Longest gap, block being pulled, ms | 1,000 | 564 (p99 259) | Met |
| Back to three copies, p99, s | 5 | 2.5 (slowest 4.6) | Met |
| Pulled beyond what was read cold, MB | none for repair | 0.16 | Met |
| Repairs overtaken by a second loss | under 1% | 0.22% | Met |
| Blocks that lost every copy kept in the office | | 3 | |
| An idle workstation, share of a core | under 1% | 0.33% (0.65% during churn), 46 MiB | Met |

In the longest gaps, read-ahead [waited too long for a keeper](crossing-once.md#a-shorter-gap-after-a-loss) that was cut off.
A run at `b4bd2a3` gave no figures: other work took half the processors, and a returning machine could not reach the hub for 30 s.

That run had empty caches. A single run with full ones is in [the journal](working-set.md#figures).

## Reconnecting

`TMPDIR=/dev/shm rushes lab bench reconnect`: 400 workstations have each queued 25 saves. One run of each, in turn, with seed 1.
No finished run had an outcome that differed from the oracle's.

| All decided, s: undisturbed; with the leader killed | Goal | `d810b0d3` | `01544c6b` | |
|---|---|---|---|---|
| On a folder | 5 | 2.39; 3.22 | 2.42; 3.38 | Met |
| With `--bucket-latency 50ms` | 5 | [All four runs failed](witness.md#reconnecting) | 2.65; 3.47 | **Not shown** |

## The hub

```sh
rushes lab bench hub --files 10000000 --for 30s    # takes over 10 minutes, and 24 GB of disk
```

Machine A at `c21269b`; two runs. **The hub has since changed its storage engine, and has not been measured again at this size.** Three replicas share one disk, and one process holds the 5,000 connections.
Half the commits make a new file, and half edit one anywhere in the tree. Each load lasts 30 s. Flat out,
every connection has one commit waiting. The leader is killed straight after that, then restarted, then
replaced.

| | Goal | 100,000 files | 10 million | |
|---|---|---|---|---|
| Synced commits a second, flat out | 20,000 | 31,796, 30,822 | 14,975, 14,877 | **Missed** at 10 million |
| Slowest commit, flat out, s | | 0.36, 0.32 | 1.38, 1.58 | |
| Commit p50 at 2,000 a second, ms | | 2.7, 3.2 | 3.2, 3.3 | |
| Commit p99, ms | 2 times that at 100,000 | 8.2, 6.6 | 71, 27 | **Missed**: 8.7 and 4.0 times |
| Listing of 1,000, p99, ms | 2 times | 12.6, 7.9 | 11.4, 9.2 | Met |
| A replica's peak memory, MiB | 4,096 | 1,921, 1,778 | 2,106, 2,130 | Met |
| A replica's disk, MiB | | 2,151, 2,164 | 16,639, 16,055 | |
| Commits resume after the leader dies, s | 2 | | 1.20, 1.32 | Met |
| Slowest commit across that failover, s | 2 | | 2.30, 2.78 | **Missed** |
| Restarting a replica, s | | | 17, 20 | |
| Replacing one, s | | | 75, 61 | |

- **Across the failover** commits resume in time, but the last of those that waited take over 2 s. That was
  not traced. There are 5,000 handshakes, and the new leader may still be slowing commits after the flat-out load.

See [the journal](hub-storage.md).

## Handing over a render

`handoff --tmpfs`: from the first byte written until a colleague in the same office has read it all. The goal is 4 times sooner than store-first.

| | Commit | Store-first, s | LAN-first, s | Times sooner | |
|---|---|---|---|---|---|
| 1 GiB of DPX | `c6bfff3` | 5.67†, 5.76†† | 4.17†, 4.17†† | 1.4, 1.4 | **Missed** |
| The same | `8cbe9d0` | 10.1, 10.2 | 3.85, 4.17 | 2.6, 2.5 | |
| A 2 GiB movie of noise | `335ab90`, older still | 19.8, 19.7, 19.8 | 4.83, 4.89, 4.88 | 4.09, 4.03, 4.06 | Met then |

Pictures halve store-first's upload, while LAN-first is bound by the write and the read. See
[the journal](write-path.md#what-is-still-missed-and-why).

## Years

At `c9b1af02`, with seeds 11 to 13. The six runs of `years` shared the machine. `01544c6b` deletes nothing.

```sh
rushes lab bench years --blocks 0
rushes lab bench years --days 0 --blocks 100000000
rushes lab bench crowd --readers 16 --size 512MiB --tmpfs --case file --rounds 1 --empty-caches --collecting
```

| | Measured | Goal |
|---|---|---|
| The bucket over what unexpired versions hold, after 100 simulated days and 6 GB | 1.013, 1.013, 1.012 | 1.1 |
| A round's memory for 100 million made-up blocks, MiB | 302, 304, 302 | 1,024 |
| Its time, with a hub and a bucket that answer at once, s | 137, 138, 137 | |
| Index blocks that it reads, for each new small version | 1, 1, 1 | In proportion |
| A crowd over the floor, beside one round after another of 5,000 deletions | 1.008, 1.011, 1.008 | 2% more |
| Without them | 1.007, 1.008, 1.008 | |

## Recordings, farms and the gateway

`bench live --seconds 20`, `bench farm` and `bench gateway` at `a44f1d94`, with new seeds, on eight cores with other benchmarks on the rest.

| | Goal | Measured | `01544c6b` | |
|---|---|---|---|---|
| A 50 Mbit/s recording's longest lag at the next desk, s | 2 | 1.00, 0.97, 1.01 | Until it is closed | Met |
| In another office | 3 | 1.14, 1.10, 1.09 | The same | Met |
| With `--wait-for-hub all`: saving an 8 MiB frame, p50, ms (about 12 without) | | 197, 197, 201 | | |
| An open, over a 20 ms round trip (0.2 without) | | 22, 22, 22 | | |
| Small saves through a gateway, over those on its mount | 0.5 | 0.24, 0.45, 0.34 | | **Missed** |
| Its memory with fifty people, MiB: idle | 4,096 | 552, 546, 553 | | Met |
| While they all read | 4,096 | 4,259, 4,055, 4,278 | | **Missed** twice |

Small saves have since lost [two gains](gateway.md#small-saves) that were unsafe.

## Not measured

- A studio of the intended size: 1,100 workstations on their own machines, 60 TB, and 5 TB written a day.
  The largest runs are those above.
- 5,000 real workstations, 10 offices, 1 PB or 100 million files.
  [The journal](hub-limits.md) reckons what gives out first.
- 80 readers on 10 Gbit/s ports, and any physical network or physical machine.
- At `b4bd2a3` or later: every row above that names an older commit. Since `8cbe9d0`: a crowd or a workstation at ten times the size.
- The rivals on anything but the crowd.
