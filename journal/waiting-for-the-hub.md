# Waiting for the hub

## The problem

A save returns when it is on this disk. A farm starts the next task, on another node, the moment the last one exits, and that task missed frames.
A gateway's clients likewise take a closed file to be safe from the gateway's loss.

## What was chosen

`--wait-for-hub saves` makes the call that saves wait for its commit. `all` also makes opens, listings and misses first catch up with the hub,
which closes the gap between a commit and its news. It is off by default: an artist would pay a round trip and an upload for every save, and gain nothing.

The wait only delays the reply. The save is queued as ever, so an outage is waited out for 30 seconds, and then the machine works as any other does.
Failing the `close` would fail a render whose frames are safe.

| Rejected | Why |
|---|---|
| `rushes sync` at the end of each task | It works, and costs less. But every task's script must have it, and an SMB client cannot |
| Catching up once for each process | A farm's worker lives on from task to task, and so does Samba |
| Waiting at every step of a save | A temporary name, a move to a backup name and an unlink are held back so that they can be joined into one save |

## Measured

`lab bench farm`, 5 tasks, 8 MiB frames, 1 Gbit/s and 20 ms. One run of a debug build on a shared and overloaded machine, so these are no published figures.

| | Tasks that missed a frame | Saving a frame | Opening one |
|---|---|---|---|
| `off` | 5 | 29 ms | 0.7 ms |
| `saves` | 0 | 234 ms | 0.6 ms |
| `all` | 0 | 270 ms | 26 ms |

`saves` missed nothing here because the news outran the next task's start. Only `all` guarantees it.

## A lease in place of a question for each name

After [F7](bugs/F7-old-file-after-a-rename.md), `all` asked the hub about each part of each path. A rez launch makes about 49,000 requests of the mount, and took 15 to 26 times an ordinary mount's.

| Option | Verdict |
|---|---|
| Catch up once for each process | Still wrong for a worker that lives on, which may be told of a task a moment after its last call |
| Ask only at a path's last part | The mount is not told which part is the last. It would still be a round trip for each `stat` |
| The leader waits for every holder to acknowledge each commit | Each commit costs a message from every busy node, and a dead one stalls all saves for a whole lease |
| A fixed time for which a view may be old, which every confirmation sits out | No state anywhere. But the time must be several round trips of the farthest node, and every studio would pay it, with or without a farm |
| **The same, with the time that the busy nodes have asked for** | Chosen. The leader notes when each lease ends, and a confirmation waits for that. Nobody is asked anything |

A lease is counted from before its request is sent, on a clock that runs through a suspend, so a paused process or a lost answer only shortens it. A new leader sits out the longest lease once.
If the hub goes just after a commit, the confirming machine waits that long by itself.

This weakens one thing. A commit that nobody has confirmed, such as a desk's save, can be unseen for up to 0.4 s. So that a task never meets that as it starts, a thread that is new or has been idle catches up anyway.

Release builds, three replicas and one node on loopback, alternated on a host with a load of about 100. The launch resolves 60 packages of three versions each with rez 3.4, which is on the drive too, and imports them. All is cached.

| Seconds | `off` | `all` | Ratio of the medians |
|---|---|---|---|
| 990f25c7 | 1.85, 2.31, 1.59 | 35.9, 48.4, 51.5 | 26 |
| With the lease | 1.65, 2.50, 1.88 | 2.39, 4.50, 3.04 | 1.6 |
| With the lease, at two busier times | 2.48, 2.30, 2.24; 3.38, 3.45, 3.45 | 5.50, 4.63, 4.33; 10.2, 10.3, 10.2 | 2.0; 3.0 |

One node calls `stat` on a path of three parts without rest, and another saves small files. These are single runs, and each save is the median of 15.

| Round trip | `stat` calls a second | A save while the other is idle, ms | While it is busy, ms |
|---|---|---|---|
| None, 990f25c7 | 396 | 36 | 32 |
| None, with the lease | 13,700 | 34 | 62 |
| 20 ms, 990f25c7 | 14 | 109 | 135 |
| 20 ms, with the lease | 12,100 | 140 | 220 |

Importing 51 unchanged modules took 3,644 packets, and takes 12.

**The goal of 1.3 is missed.** What is left is the 49,000 requests themselves, since the kernel may cache no name. Each wakes two threads, so the ratio follows the host's load.
Letting it cache a folder's name until the lease ends would remove most of them. But the kernel counts that time from when the caller takes the answer, which a busy machine can put off without limit, so it would not be strict.
