# Every way of reading

## The problem

A passed frame is as quick by any call. A long movie cannot be passed, and there some ways had a third of the rate of plain reads of 1 MiB. The goal is 0.8.

Unless a table says otherwise, figures are GB/s from single runs on eight cores of a busy Zen 5. One desk read 1.5 GB of noise from two colleagues, and checked every byte. Like runs differ by a tenth.

| At `d652dc00` | Plain | `O_DIRECT` | `sendfile` | Mapped 32 MiB at a time | Rows of 16 KiB | Rows, in a later open |
|---|---|---|---|---|---|---|
| | 2.18, 1.97 | 1.37, 1.41 | 1.33 | 0.62, 0.66 | 0.42 | 1.08 |

A mapping, `sendfile`, and the later opens of a program that makes small reads all go through the page cache. Linux reads 128 KiB ahead there, and **the program's own thread gets each page**.
For the mapping, that was 46% of its thread's samples, and its look at the bytes was 12%. The mount's threads were mostly idle.

## The options

| Option | Verdict |
|---|---|
| A larger `read_ahead_kb` | It takes root, spoils reads of headers, and leaves the pages to the program's thread. An earlier trial went from 0.59 to 0.96 |
| Store pages ahead, by `FUSE_NOTIFY_STORE` | Not built. A store waits, unkillably, for any page that is being read. If the mount were killed then, that thread would keep the device open, and the read would never be answered. A fast program is always reading just where the stores are |
| A thread of the mount calls `posix_fadvise` | It would wait for its own `open` in the same way |
| **Another process calls `posix_fadvise`** | Built. That call waits for no page, and its requests are ordinary reads |
| Read every movie through the cache, filled ahead | Rows and mappings would be quick in a first open too. But see below |

A prototype made those calls from threads of the reading program itself, 16 MiB ahead of it:

| Threads that ask | None | One | Two | Two, dropping pages 64 MiB behind |
|---|---|---|---|---|
| One mapping of the whole movie | 0.58 | 1.82 | 2.07 | 1.24 |
| `sendfile` | 1.44 | 1.81 | 2.28 | 2.37 |

We had expected dropping pages to help, since fresh memory is dear on a virtual machine. It did not, so they stay, and a replay finds them.

## What was built, and removed

**The helper is no longer in the product.** [Timed alone](#on-an-idle-machine), it made `sendfile` a quarter slower. Its code is in `01251d95`. The change to `O_DIRECT` stays.

An open of a movie that reads through the cache at 200 MB/s or more gets a helper process with two threads, until it is closed or has rested for two seconds. There are four at most.

- **The helper opens the same inode,** by a name in the top folder that only it is shown. The file's own name may lead to a newer version by then.
- **The last 64 KiB of every 4 MiB is left out.** The request for that tells the mount how far the program has come. Its bytes are read with those before it, or the reader would see a seek back.
- **The lead grows with what has been read,** from 8 MiB on, up to 16 MiB. A program that reads under half of what it passes has none.
- **Each `mmap` of a handle that bypasses the cache empties that cache.** So the lead stops at the end of the mapping. A program that maps twice loses its helper, and gets the cache for its later opens.

The helper's pages count as looked at, and never as fetched. So the program has that version as its base, and has proved nothing: its author is told if the movie is replaced.
That is why only names of movies and sound get a helper. A large scene that is loaded by small reads must keep its proof. An open whose reads could move a base gets none.

`O_DIRECT` had another cause. Its parts [come one at a time](bugs/W86-asynchronous-append-shuffled.md), but the mount still took them for overlapping, and woke a cold thread for each. Now [one thread answers](small-requests.md) them.

## What each gains

| | Before | After | The change |
|---|---|---|---|
| `O_DIRECT` | 1.37, 1.41 | 2.05, 2.01 | One thread answers |
| `sendfile` | 1.33 | 2.20, 2.26 | The helper |
| One mapping of the whole movie | 0.58 | 2.22 | The helper |
| Rows, in a later open | 1.08 | 1.92 | The helper |
| Mapped 32 MiB at a time, in a later open; by eight threads | 0.66; not run | 1.67; 1.90 | The helper, and the cache |
| The same in a first open | 0.62; 0.78 | 0.67; 0.78 | The helper, which such an open no longer keeps |
| Rows, in a first open | 0.42 | 0.48 | |

Plain reads gave 2.18 and 2.11 in the second series. The helper costs about 0.6 CPU seconds a GB, which its program saves.
A `sendfile` whose program was slowed to 0.92, 0.58 and 0.39 rose to 1.42, 0.68 and 0.44. On three cores it went from 0.94 to 1.29, and on two it stayed at 0.96.

## On an idle machine

`rushes lab bench desk --movie --frames 48 --cores 8`, on 32 idle EPYC cores, three times in turn. Each case is a program's first open. The newer build still kept its helper for a program that maps windows.

| | `990f25c7` | With the helper | Over plain reads |
|---|---|---|---|
| Plain reads | 1.83, 1.87, 1.89 | 1.75, 1.73, 1.95 | |
| AIO, sixteen at a time | 1.94, 1.82, 1.96 | 1.77, 1.79, 1.91 | 0.98 to 1.03 |
| `O_DIRECT` | 1.81, 1.81, 2.00 | 1.75, 1.71, 2.05 | 0.99 to 1.05 |
| Sixteen threads | 1.71, 1.50, 1.77 | 1.69, 1.74, 1.93 | 0.96 to 1.00 |
| 128 KiB at a time, as `cp` | 1.30, 1.17, 1.37 | 1.16, 1.11, 1.28 | **0.64 to 0.66** |
| Windows mapped by eight threads | 1.16, 1.09, 1.21 | 1.23, 1.12, 1.36 | **0.65 to 0.70** |
| `sendfile` | 0.42, 1.03, 1.11 | 0.83, 0.83, 0.98 | **0.47 to 0.50** |
| Windows mapped by one thread | 0.89, 0.86, 0.94 | 0.61, 0.56, 0.68 | **0.32 to 0.35** |
| Rows | 0.29, 0.25, 0.31 | 0.31, 0.20, 0.27 | **0.12 to 0.18** |

The windows are why a second mapping now ends the helper. That was not timed again.
**`sendfile` gained nothing there, and that is not explained.** The two builds differ in much else, and the helper was not timed alone on that machine. Nor were a whole mapping and later opens.

`4cd67a56` was then timed in turn with `d652dc00`, three times after a warm-up, on an idle machine of the same kind. Two frames of 840 MB get no helper, so they are the control.

| | `d652dc00` | With the helper | The control: `d652dc00` | The newer build |
|---|---|---|---|---|
| Plain reads | 1.82, 1.79, 1.85 | 1.93, 1.65, 1.81 | 1.78, 1.66, 1.63 | 1.97, 1.91, 1.76 |
| `sendfile` | 1.21, 1.19, 1.07 | **0.89, 0.87, 0.89** | 1.18, 1.06, 0.96 | 1.20, 1.16, 1.00 |
| Windows mapped by one thread | 0.96, 0.96, 0.85 | 0.82, 0.84, 0.87 | 1.28, 1.24, 1.16 | 1.32, 1.15, 1.22 |
| Rows | 0.27, 0.25, 0.26 | 0.25, 0.25, 0.27 | | |

So it was removed. [Sixteen threads](takeover.md#what-a-crash-leaves-behind) showed no clear change. A whole mapping and later opens, where the busy machine had gained most, were not timed there. Why the two machines disagree is not known.

## What is left: a program's first open

Linux fixes at `open` whether a handle bypasses the cache, and nothing is known then of a new program.

- **Rows** are then a request each, of about 35 µs, where the goal allows 9. A quarter of the answering thread's samples are in waking the program, and two fifths in waiting for its next request.
- **A program that maps a window at a time** spends 35% of its thread's samples in `mmap`, emptying the cache, and 13% in `munmap`. With every page ready, that would allow about 1.2 GB/s.

Both would be cured by sending every movie through the cache. That was timed with plain reads, by giving their program the habit of small ones. Cells are GB/s, and the CPU seconds a GB of the mount and its helper:

| | Bypassing the cache | Through it, filled ahead |
|---|---|---|
| Four cores | 1.82, 2.02 (1.3) | 1.61, 1.59 (1.9) |
| Eight cores | 1.75, 1.81 (1.7) | 1.59, 1.71 (2.3) |
| From the desk's own cache of blocks | 2.45, 2.68 (1.4) | 1.85, 1.99 (1.8) |

The program paid 0.2 to 0.5 s a GB more as well. Most players make large reads, so the default stays.

## Sequences, and real programs

On the busy machine, with frames of 6.9 MB that were passed, plain reads gave 0.97 and 0.99. Rows, a mapping, `sendfile`, `O_DIRECT` and reads of 128 KiB gave 1.0 to 1.4, and sixteen threads 3.1.
Without passthrough plain reads gave 1.8 and 2.0, so there the wait for each whole frame was the limit.

| | From the office | From a local tmpfs |
|---|---|---|
| `ffmpeg -c copy` | 1.44 | 4.04 |
| `cp -r` into a tmpfs | 0.71 | 1.77 |
| `oiiotool --info --hash` of 39 frames, relative to local | 0.6 | 1 |
