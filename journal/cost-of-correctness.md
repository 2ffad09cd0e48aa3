# What the fixes since 87b3e4c cost

Each file in [bugs](bugs) names its own cost. [The manual](../docs/performance.md#against-87b3e4c) has their sum at `4c95fb4`. Nothing was tuned.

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
read-ahead as a load. That has not been traced. In every batch the first large write, always of `87b3e4c`, was slow.

Not measured: the crowd of 80, the outages, churn, reconnecting, and a large hub's start.
