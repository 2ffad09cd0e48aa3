# What a block costs in a room

## The problem

Four workstations read one cold sequence of DPX at 10 Gbit/s, each on eight cores of its own. A workstation spent 4.2 CPU seconds a GB, and the room
took 1.0 floors. The goals were 2.6 and 0.70. **Both are missed.** The changes here save about a twentieth.

```sh
rushes lab bench crowd --readers 4 --size 4GiB --uplink 10gbit --lan 25gbit --rtt 20ms --tmpfs --case frames --pictures STILLS --own-cores
```

Figures are from an idle machine of 32 virtual Zen 3 cores, under `perf`, before frames were passed through to the kernel. The builds took turns.

## Where the time goes

CPU seconds for each GB that a program reads, which is 0.48 GB of blocks. These are each build's second and third runs.

| | Before (`5d98bf4f`) | After |
|---|---|---|
| Decoding | 1.22, 1.26 | 1.23, 1.28 |
| **The two ciphers** | **0.54, 0.58** | **0.26, 0.27** |
| **Copying and zeroing in the process** | **0.12, 0.13** | **0.22, 0.23** |
| Hash and CRC | 0.26, 0.28 | 0.28, 0.30 |
| The kernel's copies: sockets, cache, FUSE | 0.46, 0.38 | 0.38, 0.41 |
| TCP, pages and FUSE | 0.41, 0.45 | 0.42, 0.44 |
| Sleeping and waking | 0.55, 0.62 | 0.58, 0.67 |
| The rest of the kernel | 0.32, 0.32 | 0.29, 0.32 |
| `malloc` | 0.12, 0.12 | 0.11, 0.12 |
| Rushes' other code, Tokio and maps | 0.56, 0.61 | 0.58, 0.59 |
| **All, by the kernel's own count** | **4.69, 4.81** | **4.45, 4.65** |
| Floors | 1.14, 1.27 | 1.12, 1.34 |

The first runs took 6.29 and 4.95 s a GB, and 1.36 and 1.18 floors. They say nothing of either build: a fresh virtual machine pays for the first touch of each
page that a cache grows into, which was 1.46 and 0.65 s a GB. **Discard the first run.**

## What is counted for each MiB

A MiB is 1.1 to 1.2 blocks. Each column is one run. The second met a busy host and took 2.28 floors, so more of its blocks went by the disk.

| | Before | After |
|---|---|---|
| Writes to sockets; reads | 6.9; 6.0 | 6.3; 5.2 |
| `epoll_wait`; `futex` on network threads | 4.1; 9.1 | 3.4; 8.8 |
| A network thread wakes another | 4.0 | 3.8 |
| A network thread wakes a disk thread | 1.6 | 2.1 |
| Context switches: network threads; disk threads | 5.4; 2.4 | 5.1; 2.7 |
| Files opened | 5.4 | 3.2 |
| Blocks read for peers: on a disk thread; with no hand-over | At least 0.2; 0 | Not told apart; 0.4 |
| All blocks read on disk threads | 0.75 | 0.97 |
| Page faults on network threads | 1.3 | 1.0 |

Before, on another machine, a workstation received 0.9 `Ask`, 0.85 `Get`, 0.85 `Got`, 0.3 `Hold`, 0.2 `Announce` and 0.1 `Hasten` for each MiB. Allocations were timed, and not counted.

By the code, a block that a peer sends is copied out of the socket, and out of its record. It is copied into the cache, and decrypted and decoded into the frame.
With `ring` it is also copied before it is decrypted, and before it is sent on.

## What was changed

| | Gains by itself |
|---|---|
| **256-bit AES.** AWS-LC has nothing between 128 and 512 bits, and `ring` has. Records are now opened where they arrive, with no zeroing | 0.18 to 0.21 s a GB, by the two bold rows. With AVX-512, `ring` costs 0.1 more, so AWS-LC stays there |
| **A `Got` for read-ahead waits for the next message,** for up to 8 ms, while such reports are frequent | 0.3 to 0.6 writes a MiB. No CPU that could be measured |
| **A tmpfs is served with no hand-over,** as a disk's page cache was. The pages that follow a block are counted once in half a second, and not for each request | 0.4 wake-ups a MiB, on the other machine. The second part does not act on a tmpfs, and was not timed |
| **A writer keeps its slab open** for 50 ms | About 2 files opened a MiB. Opening was a twentieth of the cost of a 300 KB frame; that was not timed again |

## What would not pay

Each was switched on crudely, to bound what building it could gain. They are single runs, and the host had turned busy: runs took 1.35 to 1.96 floors, and waking
cost up to twice as much. So only the last row stands out from the noise.

| | s a GB | Of which waking |
|---|---|---|
| Three network threads in place of four; two | 4.90; 4.75 | 0.94; 0.82 |
| Keepers enclose every block, with no `Get`, no `Got` and no limit on what is in flight | 4.71 | 0.86 |
| No `Hold` orders at all | 4.54 | 0.62 |
| Three threads, every block enclosed, and no orders | 4.27 | 0.67 |

So a protocol with almost no messages would save a tenth at most. That agrees with [the earlier trial](events-per-block.md#what-failed) of enclosing, and it was not built.
Batching messages by time was dropped on paper: even here a connection carries a block only every 2 ms.

## The limit

- **A busy machine's seconds are dearer.** ChaCha20 ran at 3.27 GB/s on one of these cores, 2.94 on each of 16, and 2.35 on each of 32. The decoder takes 0.70 s a GB alone, and 1.2 here.
  The likely cause is that virtual cores share physical ones. That explains much of why a room costs more than a desk.
- **The work that every byte needs is already 2.8 s a GB:** the first six rows. So 2.6 cannot be had on this machine with this format, whatever the protocol does.
- **The room also waits.** The machine was 67 to 75% busy and the uplink about 45% full. The mount's thread spends 0.5 to 0.7 s a GB in one chain with its program, which passing frames through takes away.

What is left is the decoder, which is over a quarter, and waking, which is a seventh. A network thread wakes a sibling four times a MiB, mostly for less work than the wake-up costs.
Tokio has no way to wake one only once the others are behind.

## Late frames, when a reader is lost and the store restarts

Five runs of 2K frames at 2.5 Gbit/s had 0, 0, 0, 3 and 53 late frames. Their logs showed three waits.

1. A machine stood in for a silent keeper, and its pull met the restart. With the store out of reach, the keeper was its last hope, and it waited the full 1.2 s, though the store was back
   after 0.1. Such a search now begins again when the store returns.
2. Read-ahead looks at its peers every 0.3 s, so its searches turned from a lost one at different times. The first to find it overdue now wakes the others.
3. A canvass that had begun just before a peer was found silent waited 0.4 s for it. With a program waiting, it now gives up once that peer has left a probe unanswered for 0.15 s.

With `--4k-frames 96 --fps 24 --case frames+churn+restart` and one seed, so that the faults fall alike. The three changes were not timed apart.

| | Before | After |
|---|---|---|
| Late, of 288 | 103, 104, 92 | 32, 1, 39 |
| The slowest frame, s, where 0.5 is on time | 1.03, 1.00, 0.95 | 0.66, 0.50, 0.63 |

**The goal of none is missed.** Both faults come within the first two seconds of play, when a player is led by only 0.23 s. These runs were not traced. By the code, a silent keeper
is given 0.4 s and a new store needs about 0.3. A lead that grew faster on a link with room to spare should cover them.
Such a lead was built, and [it did not cover them](a-noisy-uplink.md#on-an-idle-machine).
