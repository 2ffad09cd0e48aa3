# What a room waits for

## The problem

Four readers of cold DPX at 10 Gbit/s took [1.05 to 1.15 floors](cost-of-a-block.md#the-limit), with a quarter of the machine idle and the uplink half empty. The goal is 0.70.
They now take 0.80 to 0.82, so **it is still missed.**

A throw-away build noted the time of each step of each block and each FUSE request, and had a switch for each change. Each thread's work and its wait for a core came from `schedstat`.
The machine had 32 virtual Zen 3 cores with AVX2, and Linux 6.18. Like runs differ by 0.03 floors on a quiet host, and by far more on a busy one.

## What it showed

98% of frames were passed through, and programs waited for the network for only 3 to 5% of their time. So neither the keepers nor the store were the limit. Four other things were.

1. **A loader was taken for a player.** A gap of 4 ms between reads counted as a pause. On a busy machine, closing a frame and opening the next takes that long. The stream was then led by
   up to 512 MiB, of which memory held under 200. About 3,100 of 4,340 blocks went to the disk, came back and were hashed again. That made the machine busier, and so the gaps longer.
2. **Every thread queued for the lock on the process's mappings.** `MADV_POPULATE_WRITE` holds it while it zeroes a frame's huge pages, and the C library needs it to grow a heap.
   In 1.8 s of a traced reader on a busy Zen 5, network threads spent 0.57 s in `mprotect` and `mmap`, and the mount's threads 0.27 s in `mprotect` and `madvise`.
3. **Gleaning fetched what a neighbour had only just read,** beyond the window, and so into the cache.
4. **The lab's caches had small pages.** `bench crowd --tmpfs` had never been given the huge ones that [earlier pages](passthrough.md#what-it-gains) say it had.

## What each change gains

Four readers. Cells are floors, with a workstation's CPU seconds a GB. Each row compares runs of one series.

| | Without | With |
|---|---|---|
| Huge pages in the lab, which is no gain of the product's | 0.87 (3.63), 0.91 (3.69) | 0.84 (3.46), 0.87 (3.58) |
| **A pause is 10 ms** | 0.87 (3.52), 0.87 (3.63) | 0.80 (3.19), 0.83 (3.30) |
| The same, in a later series on a busier host | 0.90 (3.72), 0.85 (3.60) | 0.90 (3.66), 0.86 (3.57) |
| Frames are reserved with `fallocate`, and zeroed at their faults | 0.86 (3.53), 0.91 (3.63) | 0.84 (3.57), 0.92 (3.72) |
| A stream with 24 MiB in hand and more coming does not glean | 0.93 (3.73), 0.90 (3.68) | 0.90 (3.66), 0.86 (3.57) |
| A block at the window's end, or just pulled for a neighbour, stays in memory | 0.85 (3.59), 0.87 (3.59) | 0.90 (3.66), 0.86 (3.57) |

**Only the pause stands out from the noise, and in one series.** The last two were kept for their counts: with them and the pause, 180 to 1,400 blocks come back from the disk.
`fallocate` gains this room nothing. It cut the openers' context switches by a third, and for a lone reader the mean time from a whole frame to the answer, from 0.43 ms to 0.20.
On a kernel that zeroes pages as it gives them out, it may zero them twice. That was not timed.

## What gained nothing, or too little

These are from the series in which the rest gave 0.80 and 0.83, but for the first two, where it gave 0.86 to 0.88.

| | Floors |
|---|---|
| 32 requests to peers at once, where a busy machine falls to six. That was our first guess | 0.88 |
| Two network threads, which save 0.2 s a GB and are then the limit; one | 0.89, 0.90; 1.54 |
| A short time slice for the mount's threads, and long ones for the rest | 0.81, 0.83 |
| One thread of the mount answers all of a frame's requests | 0.78, 0.81 |
| A third as many passes of read-ahead | 0.81, 0.82 |
| No `FLUSH` for a passed frame. Its `close` would then not end the process's other locks on the file | 0.79, 0.80 |
| The slices, the passes and no `FLUSH` together; also with a lead of 35 ms; also with openers at nice 5 | 0.77, 0.80; 0.79, 0.80; 0.80, 0.83 |

The link's cipher over sealed blocks costs about 0.3 s a GB with its copies. It stays, since without it an eavesdropper could tell who reads which block. The decoder was not changed.

## Where it ends

The commands are [the manual's](../docs/performance.md#method). The builds took turns, in the same lab with huge pages. The new one was `4913a9ca` with these changes. † marks a run in which the host took 46 CPU seconds away.

| | Goal | Now | `990f25c7` |
|---|---|---|---|
| One reader, floors | 0.55 | 0.535, 0.529, 0.530 | 1.04, 0.89, 0.88 |
| Two readers | 0.55 | 0.573, 0.558, 0.586 | 1.10, 1.04, 1.02 |
| Four readers with eight cores each | 0.70 | 0.819, 0.799, 0.824 | 1.78†, 1.09, 1.12 |
| Their CPU seconds a GB | 2.6 | 3.36, 3.32, 3.43 | 5.10†, 4.24, 4.34 |
| Their peak memory, MiB | | 260, 268, 254 | 143, 156, 157 |
| Four readers of 4 GiB of noise | 1.10 | 1.30, 1.12, 1.07 | 1.58, 1.25, 1.30 |
| Sixteen readers at 1 Gbit/s | 0.50 | 0.501, 0.503, 0.501 | 0.515, 0.533, 0.521 |
| One thread at a warm desk, GB/s | 3.4 | 3.59, 3.44, 3.36 | 2.06, 2.13, 1.88 |
| Its CPU seconds a GB | 1.5 | 1.69, 1.75, 1.81 | 2.39, 2.49, 2.61 |

## The limit

**It is each program's own chain.** A frame of 6.9 MB has 3.8 ms at the goal, and takes 4.5:

| Milliseconds | Mean | Median |
|---|---|---|
| The program wakes, copies the frame and checks it | 2.4 | 1.8 |
| From `FLUSH` to the arrival of `OPEN`: two more round trips, and `RELEASE` | 0.9 | 0.3 |
| The work of `OPEN` | 0.65 | 0.4 |
| `OPEN` waits for blocks, or decodes them | 0.9 | 0.1 |

The means exceed the medians by waits for a core, though a fifth of the machine is idle. So less work for each byte would shorten the chain too, and 0.70 needs both.

| CPU seconds a GB, in one run | |
|---|---|
| Decoding | 1.00 |
| Hash and CRC | 0.33 |
| The two ciphers; copies in the process | 0.26; 0.26 |
| The kernel's copies; zeroing frames | 0.30; 0.12 |
| TCP, pages and the rest of the kernel | 0.36 |
| Sleeping and waking | 0.23 |
| Tokio, `malloc` and Rushes' other code | 0.62 |

One run after the change to `fallocate` showed requests waiting 55 ms for their turn at peers, where earlier ones showed none. The first row of failures deserves another trial.
