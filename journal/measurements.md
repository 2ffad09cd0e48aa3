# Measurements

## 43ec88b8 against 990f25c7

Three virtual machines were used, each with 32 AMD EPYC cores and nothing else running. Memory was touched first, and one crowd was run and not counted. The builds then took turns.
[The manual](../docs/performance.md) lists the runs. A row with two runs lost its third to a limit on time, and no finished run was left out.

| Machine | The newer build | Seconds that its processors waited for the host: `990f25c7` | The newer build |
|---|---|---|---|
| First | `7faab810` | 174, 19, 1 | 58, 95, 6 |
| Second | `5bd3532b`, with a switch for each change | 5, 6, 0 | 14, 3, **868** |
| Third | `43ec88b8` | 117, 33, 346 | 88, 24, **976** |

**The last commit never had a quiet host.** Its rooms were slower than [those of `7010cf66`](earlier-figures.md#7010cf66-against-990f25c7), and so were the release's. The two were not run in turn, so a small loss is not ruled out.
The release had no run under a host as busy as the two bold ones, so we do not know which build suffers more there.

```sh
export TMPDIR=/dev/shm
crowd="rushes lab bench crowd --rtt 20ms --tmpfs --uplink 10gbit --lan 25gbit"
$crowd --case frames --size 4GiB --readers 4 --pictures STILLS            # on any cores
$crowd --case frames --size 4GiB --readers 4 --own-cores                  # noise
$crowd --case frames --size 4GiB --readers 1 --bucket-latency 0ms         # from MinIO
$crowd --case frames+churn+restart --readers 4 --4k-frames 96 --fps 24 --pictures STILLS
ways=reads,copy,aio,direct,mapping,mapping:8,rows,sendfile,reads:16
rushes lab bench desk --cores 8 --case $ways --pictures STILLS            # also --movie --frames 32, on noise
rushes lab bench desk --cores 4 --case reads --frames 5000 --frame-size 300KB
rushes lab bench turns --bucket-latency 50ms --turns 10
rushes lab bench reconnect
rushes lab bench churn --for 60s
scripts/checks/launch.py rushes rez-3.4.0-py3-none-any.whl
scripts/compare desk --frames 60
scripts/compare --readers 4 --rivals varnish --size-mib 2048 --uplink 10gbit --lan 25gbit
unset TMPDIR
python3 scripts/rivals/small_files.py rushes BINARY --rushes BINARY       # also moosefs and seaweedfs
scripts/checks/importing.py time rushes --files 2000
```

Small files and the import, the rez launch, and the turns ran side by side, on 16, 8 and 8 cores. The release ran `reconnect`, the launch and the import in its own lab, and all else in the newer one.

- **`tar` and rsync gained nothing.** The one change for them was taken out again, since it broke a promise. In the quietest pair they were slower: 7.2 and 9.9 s, against 6.2 and 7.8.
  MooseFS 3.0.117 took 4.8, 4.8 and 5.6 s for `tar`, and 6.5, 7.4 and 7.7 for rsync. SeaweedFS 4.18 took 10.2, 10.5 and 9.4, and 19.2, 22.1 and 21.2.
- **The rez launch** took 1.3 to 1.6 s on an ordinary mount, and 2.6 to 3.1 s with `all`. We had blamed a busy machine for the miss. An idle one has the same ratio.
- **Reconnecting** ran once with each build, on different machines, and no outcome differed from the oracle's. The whole benchmark took 218 s, against 147. Two runs of `7faab810` were stopped at 170 s, with no figure. The cause was not traced.
- **Churn** had 45 departures, no wrong read and no lost save with either build. The longest cold read took 239 ms, against 168, where the goal is 1,000.
- **Varnish's** readers now download to a disk in memory, so its times do not compare with earlier ones. That room had no added round trip.

| Over plain reads, in two runs of `7faab810` | AIO | As `cp` | `O_DIRECT` | A mapping | By eight threads | Rows | `sendfile` | Sixteen threads |
|---|---|---|---|---|---|---|---|---|
| Frames, at 3.46 and 3.70 GB/s | 0.87, 0.85 | 0.96, 0.84 | 0.94, 0.84 | 0.95, 0.84 | 0.97, 0.89 | 0.83, 0.79 | 0.90, 0.77 | 0.88, 0.82 |
| A movie, at 1.74 and 1.91 | 1.01, 0.96 | 0.70, 0.60 | 1.02, 0.94 | 0.49, 0.49 | 0.68, 0.61 | 0.17, 0.14 | 0.67, 0.61 | 1.11, 0.92 |

### What each change gains by itself

One throw-away build of `5bd3532b` could leave each change out. The room's third runs met the busy host, and say nothing. The small frames were 3,000, with a cache of 128 MiB.

| Change | Measured by | Left out | All in | `990f25c7` | Gain |
|---|---|---|---|---|---|
| Priming in rounds, `d491d099` | One cold reader, floors | 0.593, 0.596, 0.596 | 0.530, 0.535, 0.530 | 0.87, 1.06, 0.89 | **0.06 floors,** for 24 MB of padding |
| The receipt in the PUT's answer, `618a4378` | A save over S3, ms | 217, 224, 218 | 114, 116, 113 | 331, 324, 323, on the first machine | **105 ms** |
| The check beside the PUT | The same | 166, 169, 164 | | | **52 ms** |
| Serving a new file from memory | The same | 165, 169, 162 | | | **51 ms** |
| The larger window, `11697981` | Four readers, floors | 0.78, 0.86, 4.79 | 0.81, 0.93, 1.98 | 1.16, 1.33, 0.95 | None |
| | Their peak, MiB | 211, 204, 128 | 245, 236, 186 | 155, 155, 160 | **It costs 31 to 34 MiB** |
| Serving a tmpfs with no hand-over, `31ab1fa4` | Four readers, floors | 0.85, 0.96, 2.03 | 0.81, 0.93, 1.98 | | 0.03, within the noise |
| Reports that wait, `02bc1759` | The same | 0.79, 0.91, 1.98 | | | None |
| Small frames read direct, `43bcb6d4` | Frames a second | 1,570, 1,570, 1,800 | 1,650, 1,380, 1,680 | 1,080, 970, 1,100 | None |
| A slab kept open, `c33ac1aa` | The same | 1,620, 1,520, 1,830 | | | None |

So four changes show no gain. The larger window should be the first to go, since it is about a third of the rise in a reader's memory, unless its worst run shows a use on a starved machine.

These have a figure of their own elsewhere: [passthrough](passthrough.md#what-it-gains), [256-bit AES](cost-of-a-block.md#what-was-changed), [the decoder](decoder-roofline.md#each-change), [read-ahead of small frames](small-frames.md#each-change),
[the room's four changes](what-a-room-waits-for.md#what-each-change-gains), [the order of `cp -r`](inode-order.md#what-it-gains), [`O_DIRECT`](ways-of-reading.md#what-each-gains), [the uplink's slack](a-noisy-uplink.md#the-labs-figures),
[the farm's lease](waiting-for-the-hub.md#a-lease-in-place-of-a-question-for-each-name) and [naming imports together](catching-up.md#small-files).

**Not timed alone:** renewing receipts (`0f2240ab`), the hub's three changes (`d0917b9e`), the four against floods (`6acc5e40`), the three for late frames (`9490fa41`), reading past a hole (`0ffb3da9`),
standing in after 200 ms (`28e88f25`), probing a late peer (`c71fb590`), and the import's three smaller changes.

## `b4bd2a3` against `8cbe9d0`

Both were built on one fresh, idle 32-core virtual machine, and 64 GiB of its memory was touched. They then took turns, in three pairs of batches of 3 to 5 minutes.
Every batch had the 80 on DPX and on noise, the 16 on noise, and `scrub`. The other cases took turns to fill the batch's time, so they ran once or twice,
and `8cbe9d0` never reached `streams` or `mixed`. A case's first, second and third runs had seeds 11201, 11202 and 11203 with either build. No run failed or was left out.

The machine's processors waited for the host 92, 16 and 59 s in the batches of `b4bd2a3`, and 13, 142 and 101 s in those of `8cbe9d0`. Here † means over 50 s.

| 80 readers of DPX | Over the floor | CPU s a GB | Busy | Peak memory, MiB |
|---|---|---|---|---|
| `b4bd2a3` | 0.634†, 0.582, 0.594† | 7.7, 7.1, 7.3 | 96% | 90, 89, 90 |
| With caches of 40 MiB | 0.614†, 0.582, 0.582† | 7.5, 7.2, 7.2 | 96% | 90, 90, 91 |
| `8cbe9d0` | 1.003, 1.004†, 1.031† | 9.0, 8.8, 8.8 | 71 to 79% | 72, 71, 81 |
| `75efc65`, on another such machine | 0.596, 0.561, 0.554 | 6.9 to 7.4 | 96% | |

**The main case did not improve, and reads about 6% worse than at `75efc65`.** The two were not run in turn, so the host may be the cause. Against that,
`8cbe9d0` cost the same on noise as on an earlier machine (8.5 to 8.6 s a GB, against 8.4 and 8.5). The [savings in CPU](cost-of-a-crowd.md#what-was-kept)
show on noise, which fell from 9.3 and 9.5 to between 8.1 and 8.6, and not on DPX. That was not traced.

**A wrong guess:** that small caches would close the gap, by sparing the host's first touch of each page. They saved 2% at most. This machine
keeps its memory, which had been touched, so there was probably little to save.

**Still open.** A loader in `scrub` once waited 1.81 s for a MiB. The bystander's slowest seek took 146 ms in its one run.

Only crowds and mornings were run there. `play`, `handoff`, the other formats, second versions and outages keep older commits' figures.

## `10a7bcf` against `8cbe9d0`

`single` and `everyday` ran on one fresh 8-core virtual machine, with seeds 11301 to 11303. In each round `8cbe9d0` ran `single` first. It ran only
the `project` part of `everyday`, once, and the `memory` part ran once with the new build. `play` refused to start, for lack of room in memory.

That order spoiled the large write: the bare disk wrote 0.31 to 0.35 GB/s in the first run of each pair, and 0.96 to 1.31 in the second. Swap the order from round to round.

**Still open.** Idle memory is about 5 MiB over that of `8cbe9d0`, and over its goal in two runs. The cached read was 6 to 19% slower in each pair. Memory
after writing 50,000 files is 268 MiB, where `7c10333` had 220 on another machine.

## Earlier commits against `8cbe9d0`

Both commits were built on a fresh, idle 32-core virtual machine, and took turns in batches of 0.5 to 6 minutes. There were four such
machines, one for each of `c6bfff3`, `4866091`, `7c10333` and `75efc65`. Before the crowds, 48 GB of memory was touched, because a virtual machine's first touch of a
page is slow. Footage was made beforehand with `--keep`. Seeds were 8101 to 8103, 8201 to 8203, 8301 to 8303 and 8401 to 8403, one for each pair of batches;
`scripts/compare` used its own. Time was short, so most cases ran once or twice, and `8cbe9d0` ran fewer. In `scrub` and `single` its seed was that of the
first new run, and in `timeline` that of the second.

The host's contention is known only for a whole batch: its processors waited 36 s at most in an unmarked one, 75 to 120 s in †, and 490 s in ††.
Every batch of `8cbe9d0` waited under 7 s, so small differences in its favour may be the host's. (On older commits' rows † means 49 to 231 s.)

**What it found.** The main case, 80 readers of DPX, was *slower* than `8cbe9d0` in two runs of three, with gaps of 6 and 7 s, while the machine
was only 53% busy on average. The runs on noise showed nothing, nor did links slowed eightfold. A busy fraction that is low while the time is bad means a stall, and
not a shortage of processors. See [the cause](eighty-machines.md#gaps). After the fix, three new seeds on a quiet host took 0.60, 0.56 and 0.55.

**Still open.** Compressed EXR once took 1.39 floors with no gap over 0.17 s, on the busiest host. A cold 4 KiB read that moved 1.55 MiB,
and the rise in memory, were [traced later](cost-of-a-crowd.md#memory-that-grew-with-every-crowd). rsync and small saves looked worse than with `8cbe9d0`, and
[were not when taken in turn](small-requests.md#the-regressions-that-were-not).

These figures have been superseded. § marks `4866091` in a row of `c6bfff3`.

| | Commit | Measured | `8cbe9d0` |
|---|---|---|---|
| 80 readers of DPX, over the floor | `75efc65` | 0.596, 0.561, 0.554 | 1.002, 1.002 |
| The same on a shared machine, 90 to 100% busy | After the fix | 0.82, 0.54, 1.28 | |
| The same before the fix | `c6bfff3` | 1.33, 1.38†, 0.79††, 0.70§† | |
| The same with links slowed 8 times | `c6bfff3` | 0.480, 0.780††, 0.485§† | |
| 80 readers of noise | `c6bfff3` | 1.009, 1.020†, 1.009†† | 1.006, 1.011 |
| Their CPU seconds a GB | `c6bfff3` | 9.5, 9.3†, 9.3†† | 8.5, 8.4 |
| The same on four switches, over the floor | `c6bfff3` | 1.013, 1.012† | |
| 16 readers of noise: over the floor; CPU seconds a GB | `4866091` | 1.003; 5.8 | |
| With a bystander: over the floor; its small file and its seek, p99, ms | `4866091` | 1.022; 64 and 111 | |
| `scrub`, p99, s | `4866091` | 0.35, 0.29†, 0.31† | 0.63 |
| `timeline`: a seek, p99, s; late frames; uplink bytes | `4866091` | 0.123, 0.116†; 0, 0†; 1.09, 1.09† | 0.265; 18; 1.63 |
| `spread`: over the floor; wait over a fair share | `4866091` | 1.112, 1.114†; 4.7, 5.8† | |
| `streams`, MiB | `4866091` | 143† | |
| `mixed`: p99 of scrubs and of first frames, s; late frames of 726 | `4866091` | 0.64†, 0.74†; 2 | |
| `single`: cold read; cached read; large write, GB/s | `4866091`† | 1.40, 1.26; 1.79, 1.89; 0.86, 0.89 | 1.38; 1.66; 0.91 |
| 100 KB save, p50 / p99, ms; small files a second | `4866091`† | 2.0 / 4.3, 1.9 / 4.2; 805, 736 | 1.5 / 2.8; 975 |
| Memory idle; streaming, MiB | `4866091`† | 28, 28; 127, 130 | 24; 111 |
| Most MiB moved for a cold 4 KiB read | `4866091`† | 1.55, 1.05 | 1.08 |
| `everyday`: rsync, s | `7c10333` | 61, 64, 66 | 57 |
| Cold `find`; warm, s | `7c10333` | 2.4, 2.2, 2.0; 0.75, 0.89, 0.77 | 44; 0.42 |
| 300 small files in order; shuffled; one in ten, s | `7c10333` | 0.31, 0.30, 0.32; 1.5, 1.2, 1.4; 6.7, 6.7, 6.4 | 7.0 in each |
| Memory after listing 50,000 files; after writing them, MiB | `7c10333` | 98; 220 | 82; 171 |

# Before `8cbe9d0`

Unless a section says otherwise, the machine is a 32-core virtual one with 125 GB:

| Machine | Processor | State |
|---|---|---|
| **A** | AMD EPYC family 25, AVX2 | Idle. † marks runs during which its host was busy: its processors waited 49 to 231 s in all, against 10 s at most |
| **C** | AMD EPYC family 26, AVX-512 | Shared with other work |
| **D** | Intel Xeon, AVX-512 | Shared with other work, and busy |

On A, up to 48 GB of memory was touched first, because a virtual machine's first touch of a page is slow.
Every machine's TCP uses BBR.

## A crowd on one machine

```sh
rushes lab bench crowd --readers 80 --size 256MiB --uplink 250mbit --lan 2.5gbit --tmpfs --case CASE
rushes lab bench crowd --tmpfs --case CASE    # 16 readers, 1 GiB, 1 and 10 Gbit/s
```

Machine A† at `f7db11f`. The links of the 80 are slowed fourfold so that one machine can play them all. The
floor is 8.99 s, or 9.62 s with `--rtt 80ms`. Uplink bytes are over one plain copy (goal 1.02), and the
busiest machine's upload is over the sequence's size (goal 1.5). The goal for the slowest first byte is 0.15 s.
A row with three runs had a new lab for each, apart from `warm`. Most single runs shared a lab.

| Readers | Case | Goal | Slowest over the floor | Uplink bytes | Busiest upload | First byte, s |
|---|---|---|---|---|---|---|
| 80 | `file` | 1.05 | 1.009, 1.017, 1.011 | 1.004 in each | 1.17, 1.18, 1.25 | 0.034, 0.039, 0.045 |
| 80 | `frames` | 1.05 | 1.034 | 1.005 | 1.29 | 0.064 |
| 80 | `frames+staggered` | 1.05 | 1.029 | 1.005 | 1.29 | 0.095 |
| 80 | `file+churn` | 1.10 | 1.059 | 1.004 | 1.17 | 0.044 |
| 80 | `file`, `--cache 64MiB` | 1.10 | 1.009 | 1.004 | 1.20 | 0.041 |
| 80 | `file`, `--rtt 80ms` | 1.10 | 1.000, 1.034, 1.041 | 1.007 in each | 1.15, 1.19, 1.26 | 0.30, 0.30, 0.31: **missed** |
| 80 | `frames`, `--rtt 80ms` | 1.10 | 1.021, 1.033, 1.024 | 1.007, 1.007, 1.008 | 1.15, 1.17, 1.21 | 0.29, 0.30, 0.29: **missed** |
| 80 | `file+bystander` | none | 1.120, 1.138, 1.120 | 1.120, 1.114, 1.115, with the bystander's own | 1.16, 1.26, 1.20 | 0.050 at most |
| 16 | `file` | 1.05 | 1.011 | 1.002 | 1.04 | 0.011 |
| 16 | `frames` | 1.05 | 1.007 | 1.002 | 0.99 | 0.010 |
| 16 | `file+bystander` | none | 1.060, 1.064, 1.037 | 1.034 in each, with the bystander's own | 1.02 at most | 0.010 at most |
| 16 | `file+download` | none | 2.01; the download 1.72 | 2.002, with the download | 1.00 | 0.008 |
| 16 | `file+warm` | 0.2 | 0.33, 0.36, 0.38: **missed** | under 0.001 | 1.28, 1.31, 1.30 | 0.011 at most |

With the hub's leader killed mid-read (`file+failover`, 16 readers, machine D at `335ab90`), the slowest took 1.006.

Every goal not marked is met. A workstation spends 4.9 to 6.0 CPU seconds for each GB in the crowd of 16, and
7.3 to 9.0 in the crowd of 80; [the journal](read-path.md#where-the-cpu-goes) has the profile.

| The bystander, ms | Goal for p99 | Beside 80: p50 | p99 | Beside 16: p50 | p99 | |
|---|---|---|---|---|---|---|
| A cold 100 KB file | 100 | 23, 25, 23 | 43, 53, 52 | 14, 12, 12 | 36, 36, 27 | Met |
| A seek in a cold movie | 100 | 51, 52, 52 | 78, 86, 85 | 25, 24, 22 | 46, 57, 42 | Met |

A run has at most 20 seeks and 120 small files, so a seek's p99 is its slowest. While a program waits, the
crowd keeps the uplink's queue short, which costs it up to 3% of the link.

- **At 80 ms the crowd's connections are primed, and the floor's is not.** Over an uplink of 10 ms or more,
  each machine fetches 256 KiB of padding whenever it connects to the store. That is 21 MB for these 80, before
  the clock and the byte count start. The gain outlasts an idle hour under BBR, which
  [Rushes chooses for these connections](../docs/install.md#a-distant-store).
  See [the journal](sharing-the-uplink.md#cold-connections).
- **The first byte at 80 ms** needs the folder's listing and then the file's root. Those two round trips alone are
  over the goal, which only fetching them beforehand would meet.
- **Warm**: the test machine was the limit, 96% busy. The goal allows 3.3 CPU seconds a GB on 32 cores, and the
  workstations alone took 5.0 to 5.4. Separate machines should close it: each reader needs 0.6 GB/s. See
  [the journal](read-path.md#what-limits-each-rate).

### Against the baseline

The baseline, `c34acc0`, is the first commit on which a room read a sequence through real mounts. The first
command above with `--case file`, three runs of each, alternating, on machine A:

| | Round trip | Baseline | `f7db11f`† |
|---|---|---|---|
| Slowest over the floor | none | 1.013, 1.013†, 1.013 | 1.009, 1.017, 1.011 |
| | 80 ms | 1.137, 1.247†, 1.275 | 1.000, 1.034, 1.041 |
| A workstation's peak memory, MiB | none | 137, 139†, 140 | 61, 62, 61 |
| | 80 ms | 155, 168†, 170 | 67, 80, 70 |
| CPU seconds for each GB read | none | 8.1, 8.1†, 8.0 | 7.4, 7.8, 7.8 |
| | 80 ms | 7.9, 8.3†, 7.8 | 8.3, 8.6, 9.0 |
| Longest gap in a read, s | none | 0.31, 0.40†, 0.40 | 0.19, 0.15, 0.16 |
| | 80 ms | 1.20, 1.41†, 2.79 | 0.59, 0.67, 0.71 |

With no delay, the time is the same. At 80 ms every run beats every run of the baseline, and costs about 9% more
CPU. Memory is under half.

### At ten times the size

```sh
TMPDIR=/dev/shm rushes lab bench crowd --size 10GiB --cache 512MiB --tmpfs --case CASE
```

16 readers, whose caches hold a twentieth of the sequence each. Machine D at `dc0c961`, 78% busy, one run of each.
The floor is 91 s. Every goal is met.

| Case | Slowest over the floor | Uplink bytes | Busiest upload | First byte, s | Longest gap, s | Peak memory, MiB |
|---|---|---|---|---|---|---|
| `file` | 1.041 | 1.002 | 1.28 | 0.009 | 0.34 | 96 |
| `frames`, 894 of them | 1.005 | 1.002 | 1.31 | 0.052 | 0.25 | 94 |

## Beside the rivals

![The slowest reader's time against the number of readers](../docs/crowd.svg)

`scripts/compare` at `6657c77` or just after, on machine C, lightly loaded: one cold 128 MiB movie, a 250 Mbit/s uplink, 2.5 Gbit/s
ports, no delay and disks in memory; the floor is 4.49 s. rclone's figures are from an earlier run on the
same links. Slowest over the floor:

| Readers | Rushes | libtorrent 2.0.8 | One Varnish box | rclone 1.73 mount |
|---|---|---|---|---|
| 1 | 1.003 | 1.08 | 1.004 | 1.01 |
| 4 | 1.006 | 2.22 | 1.004 | 4.01 |
| 16 | 1.008 | 3.53 | 1.60 | 16.0 |
| 40 | 1.010 | 3.62 | 4.02 | 40.0 |
| 80 | 1.015, 1.016, 1.015 | 4.47, 3.59, 3.96 | 8.02 | 80.0 |

The uplink carried 1.004 to 1.007 copies for Rushes, and 3.5 to 3.9 for libtorrent at 80 readers.
libtorrent reads out of order and has no mount. Varnish is bound by its one port.

## Playing

`rushes lab bench play`: 1 and 10 Gbit/s, a 20 ms round trip, 72 frames a pass, all caches on one disk. A frame is
late after 0.5 s. Machine A at `f7db11f`, three runs, the second of them †.

| | Goal | Measured | |
|---|---|---|---|
| One reader of 35 MB frames in a warm office, GB/s | 1.05 | 1.14, 1.05, 1.10 | Met |
| Its CPU seconds a GB | | 2.9, 3.4, 3.2 | |
| Late frames at 24 fps, warm, forwards | none | 0, 0, 0 | Met |
| The same, backwards | none | 0, 45, 0 | **Missed** once |
| The slowest of those frames, forwards / backwards, s | | 0.10/0.19, 0.13/0.84, 0.11/0.18 | |
| Late frames, cold, 3.6 MB each, 70% of the uplink, either way | none | 0, 0, 0 | Met |
| The slowest of those frames, forwards / backwards, s | | 0.26/0.41, 0.45/0.20, 0.36/0.17 | |
| Header scan of 1,000 cold frames, KiB a frame | 128 | 65 in each | Met |
| Header scan, frames a second | 1,000 | 1,009, 789, 1,066 | **Missed** once |

- **The late warm frames** fell in the run with a busy host, and were not traced. 4K DPX at 24 fps needs 0.85 GB/s, so
  a player makes up a stall slowly, and one of 0.7 s would make that many late.
- **Cold frames** have little to spare at the start of play. See [the journal](read-path.md#late-frames).
- **The scan** is bound by the reader's CPU, at five messages a frame. See
  [the journal](one-pull-per-office.md#a-header-scan).

## One workstation

`rushes lab bench single`, on unshaped links. Machine A at `f7db11f`, three runs, the second of them †. The last
column is one run at five times the size and ten times the files (`--size 10GiB --files 50000`), on machine D at
`dc0c961`. Its disks are in memory, so its syncs cost nothing.

| | Goal | Measured | | Larger |
|---|---|---|---|---|
| Cold sequential read, GB/s | 1.5 | 1.40, 1.17, 1.21 | **Missed** | 0.95 |
| Its CPU seconds a GB | | 3.0, 3.2, 3.2 | | 4.1 |
| Read from the local cache, GB/s | 2.4 | 1.75, 1.51, 1.54 | **Missed** | 0.99 |
| Its CPU seconds a GB | | 1.3, 1.4, 1.4 | | 2.2 |
| Large write, synced, until `close` returns, GB/s | 1.1 | 0.95, 0.77, 0.78 | **Missed** | 0.71 |
| The same on the bare disk | | 1.42, 1.13, 1.40 | | 1.18 |
| 100 KB save, synced, p50, ms | 1.5 | 1.9, 2.6, 1.9 | **Missed** | 1.2 |
| The same, p99, ms | 4 | 4.1, 5.3, 4.5 | **Missed** | 2.6 |
| Small files created a second, synced, one thread | 1,500 | 888, 525, 686 | **Missed** | 1,131 |
| Cold `ls -l` of 5,000 files, s | 0.2 | 0.08, 0.10, 0.11 | Met | 0.90 for 50,000 |
| Cold 4 KiB read in mid-file, p50, ms | 5 | 4.3, 4.4, 4.2 | Met | 6.6 |
| Bytes moved for that read, MiB | 1.25 | 1.08 in each | Met | 1.08 |
| Small save readable on another workstation, p50, ms | 10 | 8.3, 11.2, 9.7 | **Missed** once | 7.4 |
| Memory, idle, MiB | 30 | 27 in each | Met | 29 |
| Memory, streaming, MiB | 120 | 116, 115, 114 | Met at this size | 200: **missed** |
| Offline, an uncached read fails in, ms | 50 | 0.3, 0.4, 0.6 | Met | 1.9 |
| The same after a silent cut, s | 2 | 1.35, 1.66, 1.24 | Met | 1.68 |

- **Reads** follow the processor. A direct read is one request at a time, and most of each is the kernel's copy,
  two wake-ups and the benchmark's own check. [The journal](read-path.md#what-limits-each-rate) has the
  profile, a faster machine's figures, what was tried and what would close it. The reader's buffer is page-aligned;
  an unaligned one is about a fifth slower.
- **Writes and small saves**: [the journal](write-path.md#what-is-still-missed-and-why) has
  the profiles and what would close each.
- **Memory** grows with the files that a workstation has listed or made, and not with their size. With 50,000, the
  two workstations held 140 and 159 MiB before streaming began. See
  [the journal](read-path.md#memory-for-each-file).

## Reconnecting

`rushes lab bench reconnect` on machine A at `c21269b`, two runs: 400 workstations have each queued 25 saves.

| | Goal | Undisturbed | Leader killed mid-burst | |
|---|---|---|---|---|
| Outcomes that differ from the oracle's | 0 | 0, 0 | 0, 0 | Met |
| All decided, from starting the hub's processes, s | 5 | 2.09, 2.30 | 2.89, 2.71 | Met |

## Handing over a render

`TMPDIR=/dev/shm rushes lab bench handoff --tmpfs` at `335ab90`: 2 GiB, and a 1 Gbit/s uplink. The first row is
from machine A, and the others from D while it was idle. The time runs
from the first byte written until a colleague in the same office has read it all. The goal is 4 times sooner.

| | Store-first, s | LAN-first, s | Times sooner | |
|---|---|---|---|---|
| One movie | 19.76, 19.73, 19.81 | 4.83, 4.89, 4.88 | 4.09, 4.03, 4.06 | Met, narrowly |
| `--frames 170` | 20.11 | 4.90 | 4.10 | Met here; 3.46 on machine A at `6657c77` |
| One movie, all caches on one disk | 20.25 | 8.50 | 2.38 | **Missed** |

About 3 s of the movie's time is the write, and most of the rest the read. Another office reads its first byte
after 3.2 s, against 18.1 s, and the uplink carries 1.004 to 1.006 copies. On one disk the commit waits for three
synced copies that share it. See [the journal](write-path.md#what-is-still-missed-and-why).

A crowd beside the render's upload (`--size 1GiB --crowd 1GiB`, one run on A at `6657c77`) took 1.145 times its floor with
LAN-first and 1.032 with store-first. The colleague had the render after 2.7 and 17.5 s.


## Outages at `4866091`

`crowd --tmpfs --rtt 20ms --size 512MiB --case file+WORD` at `4866091`: 16 readers, and a floor of about 4.5 s. No reader got an error.

| Word | Goal | Longest gap, s | Over the floor | Copies pulled | |
|---|---|---|---|---|---|
| `restart` of the store | A gap of 1 s | 0.24, 0.31† | 1.06, 1.06† | 1.01 | Met |
| `uplink` cut for 2 s | 3 s | 2.27, 2.33† | 1.48, 1.47† | 1.01 | Met |
| `throttle` by the bucket for 2 s | 3 s | 1.65 | 1.35 | 1.02 | Met |
| `store-lost`; `store-frozen` | 1 s | 0.65; 0.53 | 1.12; 1.08 | 1.00 | Met |
| `cables` of a quarter cut for 2 s | 1.1 copies | 2.33, 2.38† | 1.02, 1.04† | 1.02 | Met |

## The fixes after e083d0a1

The manual's figures are of `29dcba1e`. What follows is of an earlier batch, in which a turn under a lock took 4 ms longer.

Their cost was measured on the code of `1837f78a`. The slower turns under a lock are not traced.
