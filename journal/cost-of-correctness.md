# What the fixes since 87b3e4c cost

Each file in [bugs](bugs) names its own cost. [The manual](../docs/performance.md#against-87b3e4c) has their sum at `dd24090`. Nothing was tuned.

An earlier batch at `e8a82da`, made the same way, kept only these figures:

| | `e8a82da` | `87b3e4c` |
|---|---|---|
| Large write, synced, GB/s | 0.99, 0.96, 0.81 | 0.36, 0.89, 0.97 |
| Cold sequential read, GB/s | 1.41, 1.26, 1.17 | 1.25, 1.25, 1.31 |
| Read from the local cache, GB/s | 1.78, 1.91, 1.88 | 1.76, 1.76, 1.85 |

So the tenth that reads lost in the later batch is either the host's noise, or the change between the two commits that stopped counting
read-ahead as a load. That has not been traced. In both batches the first large write, always of `87b3e4c`, was slow.

Not measured: the crowd of 80, the outages, churn, reconnecting, and a large hub's start.
