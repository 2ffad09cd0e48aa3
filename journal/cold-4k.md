# Cold 4K in real time

## The problem

At 1 Gbit/s a room gets DPX in half the floor's time. At 10 Gbit/s it took twice the floor or more, because a reader gave out near
1.2 GB/s, on four cores or eight, at 2.6 to 3.2 CPU seconds a GB. Mappings, rows and `sendfile` got 0.3 to 0.6 GB/s, and 4K needs 0.85.
In a profile the decoder had a third, and sleeping and waking a tenth to a sixth.

Except under "Where it ends", figures are **from a shared machine**, whose load swung between 16 and 80 on 32 cores.
They come from `bench desk` with 64 frames of 4K DPX. A cell is GB/s (the workstation's CPU seconds a GB).

## The roofline

On one Zen 5 core, in seconds for each GB that the step handles:

| TCP and the link's cipher | BLAKE3 | The block's cipher | Writing over cached bytes | Decoding Rice codes | One copy |
|---|---|---|---|---|---|
| 0.17 to 0.20 | 0.14 to 0.20 | 0.06 to 0.11 | 0.07 to 0.12 | 0.43 to 0.66 | 0.07 to 0.11 |

That comes to 0.6 for noise and 0.82 for DPX: 6.7 and 4.9 GB/s on four cores. A bare prototype, with no keepers, seeks or seen reads, got 3.5 to 4.1 of DPX.

One thread's reads are also a chain, whatever is ready ahead: wake the mount, copy, wake the program, look at the bytes. A throw-away
file system, whose threads burnt 0.7 ms for each MiB, timed that chain. Three runs each, in GB/s:

| Eight cores | | Four cores | |
|---|---|---|---|
| Four threads answer in turn | 1.8 to 2.0 | Four answer, four decode | 2.2 to 2.7 |
| One answers | 1.7 to 2.1 | Three decode | 2.3 to 3.8 |
| One, moved to the caller's core | 2.3 to 3.0 | The decoders are `SCHED_IDLE` | 2.3 to 2.5 |
| One, which stays awake | 2.1 to 4.1 | They are `SCHED_BATCH`, and nicer | 2.6 to 3.2 |
| **And meanwhile draws the next MiB into its cache** | **3.6 to 4.3** | **They yield after each block** | **3.1 to 3.9** |

So one thread that reads a MiB at a time did not reach 5 GB/s through FUSE requests at all.

## What was built

- **Openers.** Up to one thread a core takes blocks from a queue, and sleeps only when that is empty. Before, each block cost a semaphore and two
  hand-overs. A read that gets to a block first opens it on its own thread, so a program's threads bring their own processors.
- **Planning in steps.** A pass comes after a quarter of the opened lead, up to 8 MiB, where it came after each read.
- **Leads that follow the rate:** 15 ms opened, 50 ms in memory. They are as before at 0.5 GB/s or less, and never over 104 MiB.
  Gets in flight rise from 6 to 24 while each takes under 8 ms. A cold start is sized by the uplink's measured rate.
- **One thread answers a lone reader,** awake and warm, as above.
- **`O_DIRECT` reads overlap.** We had meant to turn on `FUSE_ASYNC_DIO`, but fuser had done so already. Linux ignores it for an ordinary call on a handle
  that the mount has marked direct, so such an open is no longer marked, unless its reads decide a base.
- **A file that is mapped is opened through the page cache.** Mapping a direct handle drops every program's pages. The mount asks `/proc` about the file's other
  openers. A handle that was closed but not yet released would have been cheaper evidence, but is also what a quick second `open` finds.
- **Blocks lie on huge pages,** which replaced the sixteen lent buffers.

## Each change by itself

One build, with each change turned off in turn; one thread, 1 MiB reads, two runs. **The load doubled during the series, and moved the rates more than
any change did,** so it ranks nothing. It shows only that none is worth a factor by itself.

| | Load | Four cores | Eight |
|---|---|---|---|
| All on | 41 | 1.61, 1.77 (1.8) | 1.47, 1.45 (1.7) |
| Each block opened by the runtime's thread, with no openers | 43 | 1.29, 1.33 (1.5) | 1.59, 1.55 (1.6) |
| Openers do not yield | 43 | 1.58, 1.53 (1.8) | 1.54, 1.48 (2.2) |
| A pass for each read | 41 | 1.68, 1.59 (1.9) | 1.60, 1.62 (2.4) |
| No lent buffers (chosen, as the simpler) | 57 | 1.23, 1.64 (1.7) | 1.09, 1.15 (2.0) |
| Small pages in the block heap | 60 | 1.27, 1.09 (1.7) | 1.29, 1.29 (1.9) |
| 6 gets in flight, not 16 | 66 | 1.11, 1.05 (1.8) | 1.14, 1.14 (2.0) |
| Four threads answer in turn | 80 | 1.01, 1.19 (1.6) | 1.00, 1.24 (1.7) |
| No warming of the next MiB | 81 | 1.23, 1.17 (1.5) | 1.15, 1.21 (1.8) |
| One opener fewer than the cores | 79 | 1.06, 1.03 (2.0) | 1.12, 1.38 (1.9) |
| All on | 75 | 1.56, 1.66 (1.6) | 1.66, 1.41 (1.9) |

The second row is the plan's "one worker from the socket to the frame". It took a little less CPU, but was slower on four cores, and puts half a millisecond
of decoding before every answer that a peer waits for. It was never committed: in `open_ahead`, it opens the block where the task now queues it.
The same series on a machine of its own was lost to a busy host, whose processors waited 999 s for 1,338 s of work.

## Where it ends

[earlier-figures.md](earlier-figures.md#playing) has the runs on a machine of their own, at `601b6d56`. They include the Rice codes, the new TLS records and the
cache's slabs, so not all of the gain is this work's. That machine is slower: the old build took 3.2 to 3.5 CPU seconds a GB there, and 2.6 on the shared one.

- **One desk on four cores is bound by CPU:** 1.5 GB/s at 2.3 s a GB, against the roofline's 4.9 and 0.82. That is 1.5 times the old build, where the goal was four.
  The last profile, on the shared machine at 1.6 s a GB and before the slabs, gave the decoder a quarter of the workstation's and the program's samples,
  hashing and ciphers a tenth, and waking a tenth. The rest was flat.
- **On eight cores one thread is bound by the chain.** Four threads or `O_DIRECT` get 2.5 GB/s, and one gets 1.7. Staying awake and more waking raise the cost to 2.8 to 3.1 s a GB.
- **The room takes 1.25 times the floor, against a limit of 0.48, and that was not traced.** Each reader spends 5.2 s a GB, over twice what a lone desk does, and gets
  0.95 GB/s. The store uses 1.5 cores. In one run on the shared machine, at 0.95 of the floor, the store took 0.6 s to reach a steady 0.8 GB/s, and the reader stayed about 110 MB
  behind it throughout. So there the readers kept up, and either their window or the store's connections were the limit. Look there first. ([It was the readers](ten-gigabits.md).)
- **A room at 24 frames a second has an eighth to spare.** With a reader lost and the store restarted in the same three seconds, no gap was over 0.29 s, but the delay was never made up.

One run each at that commit: eight readers of noise at 1 Gbit/s took 1.03 of the floor, and `morning --case scrub --length 0.5` had a p99 of 188 ms for scrubs and 235 ms for first frames.
One movie of noise, on eight cores, read at 1.42 GB/s with one thread and 1.85 with four. On four cores, `O_DIRECT`, a mapping, rows and `sendfile` got 1.63, 1.29, 1.02 and 1.03.

Our wrong guess was that hand-overs were most of the gap to the prototype. Each block still has its own search, with a task, timers and three messages, and that was not redesigned.
[events-per-block.md](events-per-block.md) goes on from here.

## Not built

- **Passthrough, and storing pages ahead of a program.** Both hide reads, and a save is judged by what was read.
- **A larger kernel read-ahead** for mappings and rows. It needs root, and proof of a load assumes that the kernel fetches at most 512 KiB unasked.
- **One message for a frame's blocks.** They have different keepers and sources. A pass's requests to one machine leave in one write anyway.
- **A keeper that answers with the block.** It would save one message pair in three, on a third of the blocks, and bypass the order of gets.
