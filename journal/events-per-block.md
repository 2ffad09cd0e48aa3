# What a desk spends on each block

## The problem

[cold-4k.md](cold-4k.md) ended at 1.5 GB/s and 2.3 CPU seconds a GB on four cores, against a roofline of 0.82, and blamed each block's own search. So this time
the events were counted, with `perf`, while `bench desk` read 4K DPX on one thread. For each MiB, which is about one block, on a shared machine, at `681f58ef`:

| | Reader, before | After | Its peers, before | After |
|---|---|---|---|---|
| Context switches | 8.9 | 5.7 | 7.2 | 1.8 |
| `futex` calls | 26.2 | 3.0 | 6.9 | 0.3 |
| Files opened | 6.2 | 3.0 | 2.0 | 0.1 |
| Blocks written to the disk, read back and hashed again | 0.6 | 0 | | |
| CPU seconds a GB, in turns | 1.77, 1.53 | 1.29, 1.24 | 0.64, 0.64 | 0.38, 0.38 |

The search was not the cause. Most `futex` calls were for the C library's one arena, chosen before blocks had a heap of their own. And a keeper called a block
"just pulled" for 20 s, so the reader of a freshly warmed office took itself for cold, and read far ahead through its disk.

## The roofline depends on the processor

0.82 was reckoned on a Zen 5, with AVX-512. The idle machine that gives the published figures is a Zen 3, which has only AVX2, as most workstations do. There the decoder
**alone** takes 0.70 s a GB on an otherwise idle core, with its block in the cache. BLAKE3 and AES have narrower vectors there too. Reckoning 0.15 for the hash, 0.25 for two ciphers
and 0.4 for the kernel's three copies, its limit is about **1.5 s a GB, or 2.5 GB/s on four cores** that the program shares. So 3 GB/s and 1.2 s cannot be had there with this format.

## Each change by itself

On the Zen 3. One build had a switch for each change, and the variants took turns, three times. Cells are the median GB/s (the reader's CPU seconds a GB). Runs of one variant
differ by up to 7% either way, so smaller differences show nothing.

| First series | Four cores | Eight |
|---|---|---|
| 16 arenas; batch openers that do not yield; the mount's thread sleeps | 1.66 (1.97) | 2.03 (2.20) |
| One arena, as before | 1.69 (1.97) | 1.93 (2.34) |
| mimalloc for records up to 8 KiB, which took 10 MiB more | | 2.10 (2.23) |
| Ordinary openers that yield, as before | 1.84 (1.89) | 2.19 (2.22) |
| **Batch openers that yield** | **1.91 (1.86)** | |
| The mount's thread stays awake, as before (kept) | 1.78 (1.84) | 2.13 (2.30) |
| **Fewer network threads:** one; two | 1.73 (1.77) | **2.30 (2.13)** |
| Every block counts as just pulled | 1.68 (1.95) | |

| Second series, in another hour | Four cores | Eight | Peers' s a GB |
|---|---|---|---|
| All on | 1.79 (1.97) | 1.88 (2.50) | 0.63 |
| Peers hand each read to a disk thread, as before | 1.79 (1.96) | | **0.84** |
| Fresh memory for each opened block, as before | 1.76 (2.02) | 2.12 (2.61) | 0.64 |
| No keeper answers with the block (chosen) | 1.93 (1.86) | 2.09 (2.42) | 0.67 |
| Half the opened lead; twice | 1.65 (2.07); 1.72 (2.07) | 1.98 (2.47); 1.76 (2.73) | |
| An opener is woken for every block | 1.69 (2.10) | 1.77 (2.54) | |
| The mount's thread moves to its caller's core | 1.81 (2.02) | 2.02 (2.42) | |
| Nothing is cached, to bound what batching writes could gain | 1.93 (1.79) | 1.94 (2.36) | |

The arenas cost about 8 MiB while streaming. **The decoder** went from 1,229, 1,241 and 1,244 MB/s to 1,401, 1,412 and 1,466 there: its loop over runs no longer spills, finding ones
no longer multiplies, and 10-bit RGB is packed in one pass. With AVX2 its profile is now flat: prediction 30%, runs 15%, ones 13%.

**Serving with no hand-over** reads on the connection's thread, which must never wait for a disk. `RWF_NOWAIT` is not enough, since it starts the missing reads, so `cachestat` is asked first.
It gains nothing on a tmpfs, before Linux 6.5, or for a block that has left the page cache.

## What failed

- **A keeper that answers with the block** (`999767b3`, "Let a keeper answer a fast reader with the block") saved two messages of five, while blocks came faster than 1 GbE could bring them.
  It was meant to be the main gain. Neither end spent less, and the reader was perhaps slower, so it was removed. It was not timed by itself in a cold room, or on small frames.
  One timer for all leases, and no task for an ask that need not wait, stayed. Asking once a frame would save less than that, and was not built.
- **Trusting a model.** A throw-away file system on the shared machine gave batch threads with long slices 4.4 GB/s against 3.5, with no need to yield. In the product, yielding was worth more than the slices.
- **Staying awake for the page cache's fills.** Rows and `sendfile` were no faster. Their time is the kernel's, in zeroing fresh pages for the program.

## What is left

It [ends](earlier-figures.md#playing) at 1.8 GB/s and 1.95 s a GB on four cores: 1.75 times the released build's rate, and about three quarters of that reckoned limit.

- **The same bytes cost more on more cores:** about 1.9 s a GB on four, 2.3 on eight, and 4.1 in a cold room spread over 32, of which serving explains 0.5. The likely cause is that
  every hand-over then crosses between the processor's caches. That was not proved: these machines have no hardware counters.
- **One thread's reads are a chain** of two wake-ups, a copy and the program's own look, which eight cores do not shorten. FUSE over io_uring would keep it on one core.
- **aws-lc has no 256-bit VAES code,** which Zen 3 and recent Intel desktops could run. `ring` has, but lacks AVX-512 and works only in place. We reckon 0.13 s a GB, for a second cipher library.
- **Small frames are the worst gap.** On the shared machine, frames of 300 KB went from 7.1 and 6.2 s a GB to 4.8 and 4.4, and their peers from 3.2 to 1.9. But they still come at only
  800 to 900 a second. Over a third of that CPU is on the mount's threads, and the profile is flat.
