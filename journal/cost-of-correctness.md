# What the fixes since 87b3e4c cost

Each file in [bugs](bugs) names its own cost. [The manual](../docs/performance.md#against-87b3e4c) has their sum at `5ed9e98`. Nothing was tuned.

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
