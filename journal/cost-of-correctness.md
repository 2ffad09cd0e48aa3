# What the fixes since 87b3e4c cost

Each file in [bugs](bugs) names its own cost. [The last section](#against-87b3e4c) has their sum at `5ed9e98`. Nothing was tuned.

At `5ed9e98` the whole of `reconnect` took 143 s against 110, by the medians, while its two timed bursts together grew by half a second.
Which of its untimed steps grew has not been traced.

At `daee7d2`, from the manual's commands, with each build in turn. By the medians, a small save took 37% longer, and 22% fewer small files were created a second.

| One workstation | `daee7d2` | `87b3e4c` |
|---|---|---|
| 100 KB save, synced, p50, ms | 2.44, 2.55, 2.57 | 1.76, 1.90, 1.86 |
| Small save readable on another workstation, p50, ms | 10.1, 9.7, 10.6 | 7.0, 8.8, 8.3 |
| Small files created a second, synced | 642, 586, 558 | 837, 743, 752 |
| Large write, synced, GB/s | 0.89, 0.99, 0.91 | 0.39, 0.89, 0.96 |
| Cold sequential read, GB/s | 1.21, 1.20, 1.15 | 1.28, 1.28, 1.32 |
| Read from the local cache, GB/s | 1.76, 1.55, 1.76 | 1.90, 1.76, 1.88 |
| Slowest cold read of 4 KiB, ms | 10.2, 9.5, 8.4 | 6.7, 9.2, 12.3 |
| Memory, idle, MiB | 32.3, 32.2, 32.4 | 27.8, 28.3, 28.2 |

| Crowds | `daee7d2` | `87b3e4c` |
|---|---|---|
| 80 readers, `file+churn`: slowest over the floor | 1.011, 1.011, 1.019 | 1.040, 1.022, 1.013 |
| Its longest gap, s | 0.15, 0.14, 0.61 | 0.27, 0.67, 0.13 |
| Its CPU seconds a GB | 8.2, 8.2, 8.2 | 12.3, 8.3, 8.2 |

In the first run of `87b3e4c` the disk itself was slow, and the crowd of 80 kept the machine 92% busy, against about 65% in the others. The host was busiest
in the third run of each build.

At `4c95fb4`, from `single --size 1GiB --files 2000` and `crowd --readers 16 --size 256MiB --tmpfs --case file`, with each build in turn:

| | `4c95fb4` | `87b3e4c` |
|---|---|---|
| Slowest of 16 readers, over the floor | 1.013, 1.015, 1.014 | 1.013, 1.012, 1.013 |
| 100 KB save, synced, p50, ms | 2.37, 2.48, 2.40 | 1.59, 2.09, 2.18 |
| Small save readable on another workstation, p50, ms | 9.3, 8.7, 9.8 | 5.9, 8.9, 7.5 |
| Small files created a second, synced | 577, 659, 620 | 876, 740, 751 |
| Large write, synced, GB/s | 0.81, 0.89, 0.88 | 0.43, 0.90, 0.97 |
| Cold sequential read, GB/s | 1.20, 1.28, 1.24 | 1.26, 1.31, 1.29 |
| Read from the local cache, GB/s | 1.80, 1.66, 1.57 | 1.85, 1.62, 1.65 |
| Slowest cold read of 4 KiB, ms | 13.3, 12.5, 12.8 | 7.7, 7.3, 7.5 |
| Memory, idle, MiB | 32.5, 32.0, 32.0 | 28.3, 28.1, 28.2 |

The disk itself was slow in the first run of `87b3e4c`.

At `dd24090`, made the same way:

| | `dd24090` | `87b3e4c` |
|---|---|---|
| Slowest of 16 readers, over the floor | 1.011, 1.013, 1.013 | 1.012, 1.011, 1.013 |
| 100 KB save, synced, p50, ms | 2.10, 2.16, 2.07 | 1.53, 1.87, 1.89 |
| Small save readable on another workstation, p50, ms | 9.4, 8.9, 9.5 | 5.3, 8.4, 7.9 |
| Small files created a second, synced | 618, 682, 606 | 990, 834, 708 |
| Large write, synced, GB/s | 0.94, 1.01, 0.96 | 0.43, 1.04, 1.03 |
| Cold sequential read, GB/s | 1.30, 1.25, 1.31 | 1.48, 1.42, 1.43 |
| Read from the local cache, GB/s | 1.72, 1.75, 1.82 | 2.10, 1.97, 1.99 |
| Memory, idle, MiB | 31.3, 31.1, 31.3 | 28.0, 28.0, 28.0 |

An earlier batch at `e8a82da`, made the same way, kept only these figures:

| | `e8a82da` | `87b3e4c` |
|---|---|---|
| Large write, synced, GB/s | 0.99, 0.96, 0.81 | 0.36, 0.89, 0.97 |
| Cold sequential read, GB/s | 1.41, 1.26, 1.17 | 1.25, 1.25, 1.31 |
| Read from the local cache, GB/s | 1.78, 1.91, 1.88 | 1.76, 1.76, 1.85 |

So the tenth that reads lost at `dd24090`, and mostly did not at `4c95fb4`, is either the host's noise, or the change between the two commits that stopped counting
read-ahead as a load. That has not been traced. At `daee7d2` reads lost 6 to 7%, and at `5ed9e98` 5 to 10%.
In every batch the first large write, always of `87b3e4c`, was slow.

The fixes from `474d5d2` to `ddceb0d6` were timed with `rushes lab bench single --size 1GiB --files 2000`, three times each in turn, on an idle 32-core machine.

| Median, and the worst run | `ddceb0d6` | `474d5d2` |
|---|---|---|
| 100 KB save, synced, p50, ms | 2.56, 2.56 | 2.37, 2.44 |
| Small save readable on another workstation, p50, ms | 8.9, 10.3 | 9.1, 9.4 |
| Small files created a second, synced | 611, 573 | 639, 633 |
| Large write, synced, GB/s | 0.99, 0.94 | 0.93, 0.40 |
| Cold sequential read, GB/s | 1.13, 1.11 | 1.16, 1.13 |
| Read from the local cache, GB/s | 1.69, 1.67 | 1.76, 1.67 |
| Memory, idle, MiB | 32.9, 32.9 | 32.5, 32.7 |

Before these fixes, one run of `reconnect` at `4ce906f`, 20% busy, had all decided in 2.13 s undisturbed, and in 3.35 s with the leader killed.
No outcome differed from the oracle's.

Not measured: the crowd of 16, outages and `churn` after `daee7d2`, outages other than a store's restart and a cut uplink, churn at its full size (1,000 workstations for 10 minutes),
a large hub's start, and the benchmarks other than `single`, `crowd` on noise, `churn` and `reconnect`.

## Against 87b3e4c

```sh
rushes lab bench single --size 1GiB --files 2000
rushes lab bench crowd --readers 80 --size 256MiB --uplink 250mbit --lan 2.5gbit --tmpfs --case file+churn
```

The builds took turns, each with its own lab, always with seed 1 and with no `TMPDIR`. No run had a wrong byte or a failed read.
By the medians, a small save takes 33% longer, 17% fewer small files are created a second, large reads are 5% slower cold and 10% slower from the cache,
and an idle workstation takes 5 MiB more. The crowd finishes as soon as before. Reconnecting takes 17% longer if the leader dies.

| One workstation | `5ed9e98` | `87b3e4c` |
|---|---|---|
| 100 KB save, synced, p50, ms | 2.21, 2.26, 2.48 | 1.63, 1.90, 1.70 |
| Its p99, ms | 4.2, 4.1, 5.0 | 3.1, 3.7, 3.3 |
| Small save readable on another workstation, p50, ms | 8.9, 8.1, 9.7 | 5.8, 7.5, 7.8 |
| Small files created a second, synced | 659, 664, 571 | 914, 789, 744 |
| Large write, synced, GB/s | 1.04, 0.98, 0.87 | 0.44, 0.92, 0.99 |
| The same on the bare disk | 1.79, 1.35, 1.52 | 0.36, 1.42, 1.64 |
| Cold sequential read, GB/s | 1.31, 1.33, 1.18 | 1.38, 1.26, 1.38 |
| Read from the local cache, GB/s | 1.71, 1.69, 1.56 | 1.97, 1.75, 1.87 |
| Slowest cold read of 4 KiB, ms | 7.5, 7.7, 10.0 | 5.9, 7.7, 8.1 |
| Memory, idle, MiB | 32.9, 32.8, 32.9 | 28.4, 27.7, 28.2 |

| 80 readers, `file+churn` | `5ed9e98` | `87b3e4c` |
|---|---|---|
| Slowest over the floor | 1.012, 1.011, 1.015 | 1.034, 1.019, 1.010 |
| Longest gap, s | 0.22, 0.14, 0.35 | 0.58, 0.39, 0.24 |
| CPU seconds a GB | 8.2, 8.0, 8.3 | 12.1, 8.2, 8.0 |
| Uplink bytes, over a plain copy | 1.006, 1.005, 1.009 | 1.005, 1.008, 1.005 |

In the first run of `87b3e4c` the disk itself was slow, and the crowd kept the machine 89% busy, against 62 to 65% in the others. The host was busiest
in the third run of `5ed9e98` and the second of `87b3e4c`.

These costs have not been timed:

- A replica reads its whole state when it starts, and a lone replica syncs twice for each commit.
- A handle that can write reads past the page cache.
- A colleague's file of up to 1 MiB is read past the page cache until you have [loaded](../docs/semantics.md#the-base) it.
- An unlock that follows a write waits for a sync.

Outages and churn were last compared at the earlier `daee7d2`, in the same way. The host was busiest in the third run of each build.

```sh
rushes lab bench crowd --readers 16 --size 256MiB --tmpfs --case file,file+restart,file+uplink
TMPDIR=/dev/shm rushes lab bench churn --machines 200 --for 45s --working-set 256MiB
```

| Crowds | `daee7d2` | `87b3e4c` |
|---|---|---|
| 16 readers, `file`: slowest over the floor | 1.013, 1.013, 1.013 | 1.013, 1.013, 1.091 |
| Its longest gap, s | 0.08, 0.07, 0.08 | 0.06, 0.09, 0.07 |
| With a `restart` of the store: slowest over the floor | 1.136, 1.129, 1.135 | 1.129, 1.130, 1.280 |
| Its longest gap, s | 0.29, 0.31, 0.31 | 0.30, 0.28, 0.36 |
| With the `uplink` cut for 2 s: slowest over the floor | 1.929, 1.927, 1.922 | 1.916, 1.922, 1.915 |
| Its longest gap, s | 2.23, 2.22, 2.23 | 2.19, 2.27, 2.19 |
| Uplink bytes, over a plain copy, in these cases and a crowd of 80 | 1.002 to 1.011 | 1.002 to 1.007 |

| Churn: 200 workstations, 5 departures a run | `daee7d2` | `87b3e4c` |
|---|---|---|
| Failed or wrong calls, with over 17,000 reads a run | 0, 0, 0 | 0, 0, 0 |
| Lost saves, of 321 a run | 0, 0, 0 | 0, 0, 0 |
| Longest gap, block in the office, ms | 107, 87, 88 | 29, 94, 106 |
| Its p99, ms | 4.7, 4.7, 5.9 | 4.2, 4.6, 4.4 |
| Longest gap, block being pulled, ms | 70, 121, 91 | 59, 51, 58 |
| Back to three copies, p99, s | 3.3, 1.9, 2.4 | 2.5, 2.6, 2.2 |
| An idle workstation, share of a core | 0.34%, 0.32%, 0.32% | 0.31%, 0.30%, 0.28% |
| Its memory, MiB | 45.7, 45.4, 45.8 | 40.7, 40.9, 40.7 |

`reconnect` at `5ed9e98` had all decided in 2.26, 2.40 and 2.30 s, or in 3.56, 3.26 and 3.34 s with the leader killed.
At `87b3e4c` it took 2.30, 2.47 and 2.28 s, or 3.25, 2.87 and 2.85 s.

## The eighth edition's rules, against 990f25c7

`rushes lab bench single` ran on an idle machine of 32 AMD EPYC cores, three times for each build, in turn. The later build is fa9c9c32.

| | 990f25c7 | fa9c9c32 |
|---|---|---|
| Small files created a second | 687, 637, 670 | 568, 551, 592 |
| Read from the cache, GB/s | 1.82, 1.91, 1.95 | 1.76, 1.69, 1.79 |
| Cold read, GB/s | 1.49, 1.42, 1.53 | 1.44, 1.40, 1.42 |
| Cold 4 KiB read, median and slowest, ms | 3.6 and 18, 3.8 and 14, 3.4 and 13 | 3.9 and 20, 4.3 and 24, 4.0 and 35 |
| Large write, GB/s | 0.37 on a slow disk, 0.87, 0.93 | 0.83, 0.86, 0.91 |
| 100 KB save, median, ms | 2.1, 2.9, 3.0 | 3.4, 3.0, 2.9 |
| Small save until it is readable elsewhere, ms | 9.4, 13.3, 14.0 | 13.5, 14.8, 14.0 |

The ranges do not overlap for small files, which are 15% slower, for cached reads, which are 7% slower, or for cold 4 KiB reads.
None of those was traced. The first reads that the mount now watches, to learn who loaded a version, are the first thing to look at.

A later search, on a busy machine, found no such slowdown between 990f25c7 and 9b08aa06. The watched first reads cannot be its cause: the small files are only written, and a file over 1 MiB bypassed the page cache already.
Creating 2,000 small files, four times each in turn, took the workstation 4.3 to 5.1 CPU seconds before and 4.6 to 5.5 after, with the same reads and writes to within 6%. The rates were 249 to 427 a second, and 180 to 373.
Six cached reads of 1 GiB gave 2.3 to 3.3 GB/s, and 2.0 to 2.8, with as many context switches. That machine's noise could hide 15%, so the comparison should be repeated on an idle one.
