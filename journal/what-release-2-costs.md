# What release 2's fixes cost

## The first fixes

Two of nine figures got slower in every run. A one-byte edit of a 1 GiB file, with `rushes sync --archived`, went from 0.20 s to 0.63 s.
A second import of 2,000 unchanged files went from 0.26 s to 0.34 s. In the other seven, the two commits' ranges overlap. Neither slowdown was profiled.

### Method

Release builds of `85c44137` (before) and `f8c9b9f0` (after) ran in turn on a fresh 32-core virtual machine, three runs each, with no warm-up.
Each run started a new studio on loopback, with a folder as its bucket:

```sh
rushes lab up --dir D --hubs 1 --offices soho=2,leith=1
```

A Python script then did the steps below in order, in one project. Small files held 4 KiB of random bytes. `soho-2` read and overwrote files that `soho-1` had saved,
`leith-1` made the cold read, and `soho-1` did the rest. The large file, the small files and the imported files were all read back at another desk, and every byte was right in all six runs.

### Results

Times are in seconds, in the order run. The ratio is the median after over the median before.

| Step | Before, `85c44137` | After, `f8c9b9f0` | Ratio |
|---|---|---|---|
| 2,000 small saves | 3.386, 4.086, 4.668 | 4.065, 4.004, 4.395 | 0.99 |
| `sync` after them | 0.013, 0.027, 0.033 | 0.024, 0.029, 0.018 | 0.89 |
| 1,000 reads and overwrites at the other desk | 2.908, 3.607, 3.423 | 3.483, 3.283, 3.445 | 1.01 |
| `sync` after them | 0.024, 0.021, 0.028 | 0.022, 0.035, 0.017 | 0.92 |
| Write 1 GiB, with `sync --archived` | 3.054, 1.308, 1.349 | 1.318, 1.430, 1.295 | 0.98 |
| Edit one byte of it, with `sync --archived` | 0.148, 0.199, 0.199 | 0.607, 0.693, 0.630 | **3.17** |
| Cold read of it in the other office | 1.121, 1.114, 1.084 | 1.001, 1.090, 0.996 | 0.90 |
| `import` of 2,000 small files | 3.368, 3.432, 3.858 | 3.620, 4.416, 3.679 | 1.07 |
| The same `import` again | 0.266, 0.258, 0.241 | 0.331, 0.396, 0.341 | **1.32** |

Three runs cannot show a small change: the small saves alone varied by more than a third on one commit. Loopback and a folder bucket also hide most of the cost of any extra round trip, so a remote hub or bucket may show more.

## One file that every reconnecting desk has saved

Eighty desks each queued 25 saves while the hub was stopped, first of files of their own and then all of one file. Release builds ran in turn on a fresh 32-core virtual machine.
[The fix](bugs/Y38-Y39-costs-that-grew-by-the-square.md#one-file-that-every-desk-has-saved) has two halves, which were not timed apart.

| The hub's processor time, s | `85c44137` | With the fix |
|---|---|---|
| Files of their own | 2.8, 2.7, 2.7 | 1.5, 1.5, 1.5 |
| One file | 14.2, 13.4, 14.1 | 1.4, 1.5, 1.5 |

## Reconnecting, and a farm's task

Release 1 is `85c44137`, and release 2 is `c0e7813f`. Both were release builds, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else.
Its host had other tenants. The builds ran alternately, three times each, with no warm-up. Every run is shown.

### Reconnecting over S3

`TMPDIR=/dev/shm rushes lab bench reconnect --bucket-latency 50ms`, with seed 1: 400 workstations have each queued 25 saves.

**Both releases passed three times running, and both miss the goal of 5 s.** No outcome differed from the oracle's.
A whole run takes about four and a half minutes and prints nothing until its end. So an earlier try, stopped at 150 s, was only too short.

| Seconds, in runs 1, 2 and 3 | Goal | Release 1 | Release 2 |
|---|---|---|---|
| Undisturbed: first save decided | | 2.15, 1.63, 1.60 | 2.18, 1.86, 2.05 |
| Undisturbed: **all decided** | 5 | 14.22, 11.94, 9.98 | 10.70, 14.05, 8.24 |
| Undisturbed: all queues seen empty | | 31.4, 27.0, 25.5 | 27.6, 34.8, 25.8 |
| Leader killed: first save decided | | 1.79, 1.88, 1.76 | 2.21, 2.12, 2.26 |
| Leader killed: when it was killed | | 6.30, 7.70, 6.49 | 6.24, 6.66, 6.20 |
| Leader killed: **all decided** | 5 | 12.32, 17.00, 11.21 | 11.86, 9.71, 10.82 |
| Leader killed: all queues seen empty | | 37.6, 43.2, 41.7 | 41.9, 35.9, 41.5 |
| The whole run | | 263, 281, 267 | 262, 276, 270 |

| In runs 1, 2 and 3 | Release 1 | Release 2 |
|---|---|---|
| Saves decided after the kill | 7,163, 6,441, 7,293 | 6,889, 6,118, 6,261 |
| Machine busy, undisturbed, % | 61, 62, 59 | 61, 66, 59 |
| Machine busy, leader killed, % | 49, 54, 48 | 50, 51, 51 |
| Leader's peak resident memory, before the first outage, MiB | 713, 668, 699 | 682, 705, 688 |
| The same, from the undisturbed burst to the next outage | 1,147, 1,061, 1,206 | 1,125, 1,307, 1,343 |
| The same, of the leader that took over after the kill | 1,246, 1,066, 1,116 | 1,157, 1,261, 1,174 |

The two releases' times for all saves overlap, so neither is shown to be faster. In every run, the two rounds had 369 and 359 saves held, and 3,191 and 3,215 files in conflict.
"Seen empty" is an upper bound, as the benchmark asks the workstations a few at a time.
Memory is `VmHWM`, read about once a second from the replica whose metrics said that it led. Leaders were matched to phases by their order. That sampling ran during the timed bursts.

`01544c6b` once took 2.65 and 3.47 s, and a later build 9.4 s. Neither was run again here, so those figures do not compare directly.
These runs do not show that the later change to receipts won the time back. Where the time goes was not traced, and a bucket in a folder was not run.

### A task on an ephemeral node

The lab had one hub replica, one store over a folder, one desk and one ephemeral node in another office, all on ext4. Both mounts had `--wait-for-hub all`.
It ran on loopback, and then anew with `--rtt 20ms` and no limit on the rate. One Python thread did these steps in turn:

1. It wrote and closed 200 files of 300,000 random bytes, without `fsync`.
2. It made a SQLite database with one table, committed 200 rows of 200 bytes one at a time, and closed it. It did so in the default mode and then in WAL mode, leaving `synchronous` alone.
3. It made 50 folders, and then removed them.
4. It wrote an empty marker, and ran `sync FILE` on it.

| On loopback, seconds | Release 1 | Release 2 | Ratio of medians |
|---|---|---|---|
| 200 frames | 2.45, 2.84, 2.56 | 3.20, 3.54, 3.70 | 1.4 |
| 200 commits, default mode | 2.25, 2.60, 2.37 | 4.61, 5.75, 6.17 | 2.4 |
| 200 commits, WAL | 1.37, 1.59, 1.55 | 2.87, 3.48, 3.88 | 2.3 |
| Making 50 folders | 0.22, 0.30, 0.28 | 0.26, 0.37, 0.41 | 1.3, but they overlap |
| Removing them | 0.034, 0.040, 0.044 | 0.23, 0.36, 0.38 | 9 |
| Marker and `sync` | 0.038, 0.031, 0.041 | 0.009, 0.016, 0.014 | 0.4 |
| **The task** | 6.4, 7.4, 6.8 | 11.2, 13.5, 14.5 | **2.0** |

| With 20 ms to the hub, seconds | Release 1 | Release 2 | Median for each, ms |
|---|---|---|---|
| 200 frames | 28.2, 29.5, 29.1 | 28.3, 29.7, 29.2 | 145, then 146 |
| 200 commits, default mode | 21.1, 23.0, 21.8 | 41.1, 44.4, 43.1 | 109, then 216 |
| 200 commits, WAL | 5.3, 6.1, 5.6 | 19.0, 20.6, 19.7 | 28, then 99 |
| Making 50 folders | 2.34, 2.54, 2.36 | 2.36, 2.55, 2.45 | 47, then 49 |
| Removing them | 0.020, 0.025, 0.025 | 2.36, 2.47, 2.43 | 0.5, then 49 |
| Marker and `sync` | 0.108, 0.111, 0.106 | 0.074, 0.079, 0.074 | 108, then 74 |
| **The task** | 57.1, 61.3, 58.9 | 93.2, 99.7, 97.0 | **1.6 times as long** |

At 20 ms, release 2 adds about 107 ms to a commit in the default mode, 71 ms to one in WAL mode, and 48 ms to the removal of a folder. Frames and new folders cost what they did.
On loopback a frame takes about 5 ms longer. That is outside release 1's range, and its cause was not traced.
The task does no rendering, so a real one would slow by these seconds and not by these ratios. The figures compare whole releases, and no wait was timed by itself.

After the task, `rushes sync` on the node took 9 to 13 ms on loopback, and 30 to 34 ms at 20 ms, in both releases. The node was then wiped.
In all twelve tasks the other desk read every byte of every frame, every row of both databases, and the marker. It listed nothing else.
As that sync came before the wipe, this checks delivery. It does not check that a node may be thrown away the moment that a call returns.

Three replicas, an S3 bucket, several nodes at once and a mount without `--wait-for-hub all` were not measured for this task.
