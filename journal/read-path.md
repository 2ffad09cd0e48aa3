# Getting bytes from a block to a program

## The problem

Once the uplink carries each block once, what matters is what a workstation has left for its
editor. The first `bench single` read a cached file at 2.1 CPU seconds a GB and peaked at 355 MiB.

All figures here come from a 32-core virtual machine that was busy with other work. Compare them
within a table, not between tables.

## Page cache or direct I/O

A throw-away file system served 1 GiB from memory. Cells are GB/s (CPU seconds a GB, both sides).

| Read size | 4 KiB | 32 KiB | 128 KiB | 1 MiB |
|---|---|---|---|---|
| Page cache, 128 KiB read-ahead | 1.1 (1.4) | 1.2 (1.4) | 1.2 (1.4) | 1.6 (1.0) |
| Page cache, 1 MiB | 1.3 (1.2) | 1.6 (1.0) | 1.4 (1.1) | 1.0 (1.3) |
| Page cache, 4 MiB | 1.0 (1.4) | 1.4 (1.1) | 1.5 (1.0) | 1.3 (1.2) |
| Direct | 0.24 (3.8) | 0.57 (1.6) | 1.6 (0.6) | 2.7 (0.3) |

The page cache also reads past a header. A first read of 32 KiB became 64 KiB at the default
read-ahead and 128 KiB at 1 MiB; one of 64 KiB became 128 KiB at any setting. Past 64 KiB that
fetches a whole data block, for every frame of a scan.

The plan had been to raise `read_ahead_kb` when running as root, since a prototype with a slow
server went from 0.1 to 1.4 GB/s that way. With the reader's own read-ahead the server is not slow,
the setting bought nothing, and it would have spoilt header reads. It is left alone.

Neither mode wins everywhere, and the choice is fixed at `open`. Commit 7255209 used the page cache
for everything. Now large files are read direct, unless the program has been seen making small
reads. In the real mount, 1 MiB reads ran at the same speed either way, and cost the program 0.2
CPU seconds a GB direct against 1.0 cached. 32 KiB reads ran at half the speed direct, so the first
threshold, which counted them as large, was wrong.

The price: a program that reads in small pieces has one slow file before the mount knows it.

Passthrough and `splice` do not apply. Blocks on disk are encrypted, so there is no file of plain
bytes to hand the kernel, and fuser writes its replies with `writev`.

## Memory

Almost none of the 355 MiB was in use. A block is allocated on one thread and freed on another, and
each of glibc's arenas grew to hold a whole read-ahead window.

| Peak, reading 1 GiB three times | 8 threads | 2 threads |
|---|---|---|
| Default arenas | 312 MiB | 185 MiB |
| One arena, buffers reused | 94 MiB | 89 MiB |

Three `mallopt` calls did that. Another allocator was tried later, and lost: see below.

## Where the CPU goes

A crowd cost 5 to 9 CPU seconds for each GB read, and the aim was to halve that. **It was not
halved.** It fell by a quarter to a third for a machine that reads flat out, and by under a tenth
for a crowd that waits on its uplink.

These are `perf` samples of eight cores, sorted by call stack, in CPU seconds a GB read. They cover
the whole room, its programs and the lab's network. *Flat out* is 8 readers of 512 MiB in a warm
office whose caches are full. *Paced* is 20 readers of a cold 128 MiB behind 250 Mbit/s. One run each.

| | Flat out, `8b19359` | `aedfab6` | Paced, `8b19359` | `aedfab6` |
|---|---|---|---|---|
| BLAKE3 and AES, with AVX-512 | 0.34 | 0.36 | 0.43 | 0.44 |
| TCP, and the lab's routers | 0.49 | 0.35 | 1.16 | 0.99 |
| Writing the cache (tmpfs) | 0.43 | 0.17 | 0.66 | 0.70 |
| Reading it | 0.15 | 0.12 | 0.01 | 0.03 |
| FUSE | 0.26 | 0.14 | 0.32 | 0.25 |
| Copying, zeroing and `malloc`, mostly in rustls | 0.26 | 0.20 | 0.41 | 0.36 |
| All other code in Rushes and its libraries | 0.24 | 0.23 | 1.00 | 1.07 |
| Sleeping and waking | 0.08 | 0.07 | 1.07 | 1.02 |
| The program's check of every byte | 0.09 | 0.09 | 0.10 | 0.12 |
| Page faults and the rest | 0.03 | 0.04 | 0.25 | 0.43 |
| **All** | **2.37** | **1.75** | **5.41** | **5.40** |

The profile is flat: no function has over a tenth. The two crowds move the same bytes through the same
code, so the paced one pays for *events*. Each block read there takes about ten small messages (ask,
answer, get, got, a raise, three of probing, two of placement news) and 70 context switches, and with
20 machines on 8 cores every one starts with cold caches. What would close it is fewer events: asking
for several blocks in one message, or larger blocks. Neither is built.

### What was kept

| Change | Why |
|---|---|
| Decrypt into 16 reused buffers on huge pages | No zeroing, and the kernel pins a reply's pages at a quarter of the cost. A cached read ran at 2.1 to 2.9 GB/s with them and 1.8 to 2.4 without |
| Write a new copy over an evicted one's file | Overwriting 1 MiB files took 0.07 s a GB on ext4 and 0.11 on tmpfs; creating and removing them, 0.31 and 0.78. It does nothing until the cache is full, and less once the old pages have left memory |
| Reno on paths under 1 ms | BBR's pacing timers cost 0.1 to 0.3 s a GB. The first attempt switched after the handshake and gained little: a socket that BBR has run stays paced. So every socket starts as Reno, and long paths switch back |
| Wake a receiver once a frame (`SO_RCVLOWAT`), read until short rather than until empty, frames of 253 KiB | A quarter fewer `epoll_wait` and `writev` calls in the paced crowd, though only a tenth fewer context switches |

The fear with Reno was several peers overrunning one switch port. With the port's queue cut to 256 KiB,
one reader got 0.68 to 1.09 GB/s and waited 0.11 s at worst; under BBR, 0.33 to 0.48 GB/s and 0.20 s,
with four times the retransmissions. With the lab's usual queue they were level (1.4 to 1.5, and 1.4
to 1.6; some blocks were local).

### What lost

| Tried | Result |
|---|---|
| mimalloc 3.7 | Could save about 3% of the CPU. Idle memory went from 27 to 68 MiB and the peak from 91 to 209; without huge pages, 47 and 132. Only the hub uses it |
| glibc's whole heap on huge pages | 44 MiB idle. Its one clear gain, in FUSE replies, became the reused buffers |
| Decrypting ahead on the thread that has just replied, to save a wake-up (`e381fed`, removed in `aedfab6`) | No faster on eight busy cores. On an idle 32-core machine, a build with it read from the cache at 1.46 to 1.51 GB/s against 1.39 to 1.68 for `8b19359`, and played at 0.63 to 0.90 against 0.85 to 0.97 |
| One FUSE thread | 1.58 GB/s from the cache, the same as four |
| One runtime thread | 12% less CPU in the paced crowd, but a cold read needs more than two cores |
| Direct I/O for the cache | In a trial outside Rushes, writes cost 0.13 s a GB against 0.24, but reading back ran at 2.3 GB/s, below the goal before any other work |
| Thin LTO with one codegen unit | 5 to 8% less CPU in one run, which is within the noise. A clean build took 28 CPU minutes |

Not built:

- **Fewer copies in TLS.** rustls 0.23 copies a received byte three times after the kernel, and its
  unbuffered interface still makes a `Vec` of each record. The test kernel has no kernel TLS. A record
  layer of our own would save about a tenth, and is not worth owning.
- **Serving a block without hashing it**, about 4%. The receiver would catch damage, but the holder
  would never learn that its copy is bad.
- **Not caching what was merely read**, up to a fifth. A loop would then play from the office every
  time, and a file read once would not be there offline.

### What the test machine and the benchmark add

- **Untouched memory.** On these virtual machines a huge page that the guest has not used lately cost
  2.5 s a GB to touch, against 0.04 for one just freed. That was the "page zeroing" in early profiles. A
  growing cache pays it and a full one does not, so a crowd's first round costs more than its later ones.
- **An unaligned buffer.** 1 MiB read into a `Vec` spans 257 pages, and the kernel's limit is 256. So
  each read was two requests, the second of 16 bytes, which took a fifth of the time. The lab's reader
  now aligns its buffer, as `dd` does. That is no gain in the product: a program with an unaligned
  buffer still pays it. Comparisons between commits use one reader for both.
- **Checking.** The reader checks each MiB before it asks for the next. That is a quarter of the time
  of a cached read.

## What limits each rate

A direct read is one request at a time, so a **cached read** is a chain, whatever is decrypted ahead.
Traced at 2.5 GB/s, a MiB took 415 µs: 63 to pin the buffer and wake a FUSE thread, 29 in Rushes, 161
for the kernel to copy the reply, 51 to wake the program, and 112 to check. Only the 29 are ours. On
a host with slower wake-ups or copies between cores, the same chain misses 2.4 GB/s. FUSE over
io_uring, which answers on the caller's own core, should shorten it; it is off in the test kernel, and
fuser lacks it.

A **cold read** is that chain with the store, TLS and the cache's writes beside it: 2.9 CPU seconds a
GB in all, on about six cores. **Playing from a warm office** is the same, under a port that carries
1.19 GB/s, and a short pass also pays for the first two frames, before read-ahead has opened.

Three alternating runs on eight cores of a busy machine (EPYC with AVX-512), one reader for both:

| | Goal | `8b19359` | `aedfab6` |
|---|---|---|---|
| Cold read, GB/s | 1.5 | 1.33, 1.35, 1.56 | 1.81, 1.76, 2.40 |
| Its CPU seconds a GB | | 2.57, 2.53, 1.98 | 1.84, 1.93, 1.34 |
| Cached read, GB/s | 2.4 | 1.56, 1.59, 2.22 | 2.46, 2.17, 3.73 |
| Its CPU seconds a GB | | 1.16, 1.18, 0.80 | 0.80, 0.93, 0.51 |
| Warm play, disks in memory, GB/s | 1.05 | 0.95, 1.05, 0.92 | 1.12, 1.14, 1.15 |
| Its CPU seconds a GB | | 3.31, 3.37, 2.66 | 2.30, 2.02, 1.53 |
| 8 warm readers, third round, CPU seconds a GB | | 2.90, 3.17, 1.97 | 2.18, 2.20, 1.58 |

**Sixteen warm readers** must together move 9.6 GB/s to finish in 0.2 of the floor, so on one 32-core
machine they may spend 3.3 CPU seconds a GB, programs and routers included. On an older EPYC without
AVX-512, AES and BLAKE3 were a quarter of that benchmark's profile and plain copies another fifth. On
separate machines each reader needs 0.6 GB/s.

Slower machines miss all three goals. The verdicts are in [earlier-figures.md](earlier-figures.md). [cost-of-a-crowd.md](cost-of-a-crowd.md) has a later profile.

### Since the new cuts and the codec

All on a machine with no idle core, so only the CPU figures mean much.

- **A cold read of noise costs more than in 8cbe9d0:** 1.54 s a GB against 1.33, with 15,300 context switches against 12,700 for 1.5 GB.
  Hashing, decrypting and copying took about the same samples in both, and waking threads nearly twice as many. Blocks now average 740 KiB, so there
  are 1.4 times as many, and each is handed between threads to be fetched, opened and cached. Nothing was changed. Writing
  several blocks to the cache in one hand-over is the next thing to try. Longer blocks were rejected in [cuts.md](cuts.md).
- **One warm reader of DPX** on four cores took 1.6 CPU seconds a GB in one run and 2.6 in `bench play`, and reached 1.0 and 0.7 GB/s against a goal
  of 1.5. The codec's vector loops are 35% of the profile, and nothing else is over 5%. Four free cores would allow 1.5 to 2.4 GB/s, which is unconfirmed.
- **With `dd`,** 1.5 GB of noise read cold at 0.8 to 1.9 GB/s and from the cache at 1.7 to 3.0, and was written at 0.6 to 1.0.
  8cbe9d0, in turn, gave 0.8 to 1.4, 2.2 to 3.3 and 0.4 to 0.8. On tmpfs the writer's largest items are `fallocate` (15%) and reading the spool back (11%), which the cutter
  does once more for two thirds of it. Sealing from the buffers that `write` brought would remove the second.

## Threads and listings

The kernel wakes FUSE threads in turn, so each request finds a colder one as there are more. With
one thread the throw-away file system did 32 KiB direct reads three times faster than with four.
But a write that waits for the disk holds its thread, so the mount uses two to four.

A cold `ls -l` of 5,000 files took 1.1 s although the listing carried every attribute. `ls` asks each
file for its security label and its access list until it is told "not supported", and the mount had
been saying "no such attribute". Saying the former made it 0.17 s.

## Writes

The kernel's write-back cache makes 4 KiB writes twenty times faster, but reports a full disk only at
`close`, where six of eight programs tried ignored errors. It is off.

Writers bypass the page cache too. That had two consequences, both found late. The kernel sends no
`fsync` after such a write even for `O_SYNC`, so the mount must sync it. And while handles that could
also read still used the cache, one program's read could be answered from a page that another had
fetched; the drive never learnt of it, and the first program's save was a false conflict.

## Late frames

This is the story before due times. They replaced the batches below: see [read-ahead.md](read-ahead.md).

A cold sequence at 70% of the uplink had 1 to 3 late frames in two runs of three. A count says little, so
`bench play` now also reports the slowest frame. It was 0.30 to 0.48 s of the 0.5 s allowed, in passes
with none late.

The store's trace showed a full link, and a player that called blocks to the front one at a time: tickets
523, 527, 528, 524, 552, at about 45 ms each, where a frame of four blocks is due every 42 ms. The store
sends pulls in order of arrival, and they arrived shuffled. Data was asked for as each frame's root came in,
and up to 60 blocks at once, each by way of its own keeper. Playing backwards had nothing to do with it.

| Option | Outcome |
|---|---|
| Hold later data for an earlier root, and ask for 4 MiB for each millisecond of the planner's pause | Bursts of 35 to 60 blocks remained, since every read began a new pass. Slowest frame 0.21 to 0.44 s on a busy machine |
| The same hold, and let the bytes on their way grow by 4 MiB a pass, 2 ms apart at least. What has arrived is replaced at once | Chosen (`4ba255f`). A fixed pace would have capped a fast reader at about 2 GB/s |
| Raise the next several blocks whenever a stream waits | Not built. A crowd always waits, and a raised search probes its keeper every 20 ms |
| A due time in `Ask` and `Pull`, for the store to sort by | Not built. It is exact, and the next step if the margin proves too thin, but it changes two protocols |

Three alternating runs on an idle machine, slowest frame in seconds:

| | `55cb1c2` | With the change |
|---|---|---|
| Forwards | 0.48, 0.36, 0.38 | 0.27, 0.38, 0.26 |
| Backwards | 0.44, 0.47, 0.30 | 0.31, 0.20, 0.17 |

About 0.17 s is the listing, the first two frames and their roots, before any read-ahead can begin.

## Memory for each file

A streaming workstation stays near 120 MiB only while it knows few files. heaptrack, after one workstation had
created 20,000 files of 1 KB and another had listed them; live heap in MB:

| | Listed them | Created them |
|---|---|---|
| The mount's inodes and cached names | 10.7 | 9.0 or more |
| The mirror of the hub's entries | 9.3 | 8.6 |
| The queue | | 10.6 |
| The bases of saves | | 7.1 |
| The cache's inventory and the keeper's directory | | 5.2 |
| All, less FUSE's read buffers, which are mostly untouched | 22 | 56 |

So a listed file costs 1.1 KB and a created one 2.8 KB, in tables that are all in memory by design. Halving the
largest would not meet the goal, because streaming alone takes nearly all of it. Keeping the mirror and the
bases on disk, with a bounded cache, would. Nothing was changed.
