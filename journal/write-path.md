# The write path: answering before the spool

## The problem

A large write ran at half the disk's speed or less, a synced small file took over 1.2 ms where a sync
takes 0.15, and a render reached the next room 3.3 times sooner than store-first, against a goal of 4.

The first guess for the render was the author's port. That was wrong: holders pass blocks on, the author
sends 1.3 copies, and the commit follows `close` by 0.13 s. The program's own `write` calls were the
limit. A profile on ext4 gave, for each MiB and one after another: 0.26 ms in the program, 0.27 ms for
FUSE to pin and copy it, and 0.4 ms to write it to the spool. Checksumming was about 1% of the mount's part.

## What was built

- **A stream of appends is answered first, and spooled meanwhile.** The 4 MiB ahead of it are set aside
  with `fallocate`, so ENOSPC still comes from `write`. If spooling fails even so, the bytes stay in
  memory, ride in the save's record, and the next write is refused.
- **A small draft stays in memory** until the journal's next commit, which is usually its own `close`.
  It then never has a spool.
- **A stream of saves makes fewer batches,** and lets the next `close` sync for them.
- **A frame gives up its lane** while it waits for its receipt.

`close` and `fsync` promise what they did. A killed mount may now lose up to 4 MiB more of an unclosed stream.

## Measured

An idle 32-core virtual machine with its memory touched beforehand; three runs of each commit, in turn.
The render is 2 GiB among 8 machines at 1 and 10 Gbit/s, with disks in memory, timed round `lab write`,
`sync` and `lab read`. Unlike `bench handoff`, no other office reads it meanwhile.

| | Goal | 8b19359 | ca501ac | The bare disk |
|---|---|---|---|---|
| One movie: closed, s | | 4.43, 4.69, 4.48 | 2.93, 3.10, 3.35 | |
| A colleague has read it, s | about 4.9 | 6.68, 6.94, 6.72 | 4.60, 4.79, 5.17 | |
| 170 frames: closed, s | | 5.29, 5.01, 5.09 | 4.20, 4.23, 4.18 | |
| A colleague has read them, s | about 5.0 | 7.72, 7.59, 7.61 | 6.20, 6.27, 6.25 | |
| Large write, GB/s | 1.1 | 0.66, 0.66, 0.62 | 0.82, 0.83, 0.76 | 1.75, 1.18, 1.39 |
| 100 KB save, p50, ms | 1.5 | 2.07, 2.32, 2.21 | 1.90, 2.11, 2.12 | 0.23, 0.21, 0.21 |
| The same, p99, ms | 4 | 3.5, 4.5, 4.8 | 4.0, 4.6, 4.2 | 0.42, 0.42, 0.35 |
| Small files a second | 1,500 | 643, 631, 598 | 793, 808, 715 | 0.11 to 0.16 ms a sync |

The 100 KB save's change is within the range of the runs. Part of the gain in the large writes and the
reads is the lab's: its buffer was not aligned to a page, so each MiB was two requests.

## What is still missed, and why

- **The large write** is bound by its two stages, not by the disk: with the servers' disks in memory it
  was 0.81 GB/s. The mount's profile is two copies, the kernel pinning the program's pages one by one,
  and allocating the page cache. FUSE passthrough would remove a copy, but the mount would no longer see
  the writes that it must checksum and map. Writing the spool with `O_DIRECT` from the held buffers, and
  sealing from them, is the next thing to build.
- **Frames** cost about 6 ms each beyond their bytes. The likely causes, not separated: a frame's first
  two writes are spooled before they are answered, `close` waits for the stream to drain, and the last
  reservation is wasted, which on tmpfs means pages made and freed. 700 frames of 3 MB took 10.0 s in one
  run. Spools that are reused with their space would close it.
- **With all eight caches on one disk** the render took 8.4 s in one run: closed at 2.7, committed at 6.7.
  That disk syncs five copies, 10 GiB, at 1.6 GB/s, which is its own speed.
- **Small saves** are four FUSE round trips for a new file: lookup, create, write and flush. Rewriting one
  is five, since `O_TRUNC` makes the kernel ask for `security.capability`. About 40% of the request
  threads' samples are in sleeping and waking, and the rest is flat, led by `malloc` at 9%. The sync takes
  up to 0.5 ms on the disk that the store and three hubs share; with theirs in memory, one run gave 935
  files a second and 1.73 ms. The same code on a busy machine made 1,170 to 1,210 files a second and 1.37 ms,
  which fits the cost being idle processors waking. FUSE over io_uring answers on the caller's own core,
  and is what could close it. This kernel has it turned off.
- **Memory does not grow with a file's size:** writing 10 GiB peaked at 75 MiB. 50,000 new files then
  brought it to 162 MiB, and a further large write to 192. Before two spare lists were trimmed, a heap
  profile gave each file 715 bytes of bases, 570 of kernel inodes, 500 of changes kept for a restored hub,
  420 of view and 310 of block records. Reading bases and decided changes from the queue's database when
  they are needed would halve that. Bases have since moved. A later profile gave 770 bytes of kept changes, 430 of view, 440 of
  inodes and names and 230 of block records, and 13 MiB of bounded caches. The rest is freed memory that the heap keeps after a backlog:
  three builds in turn ended `everyday --case memory` at 189 (8cbe9d0), 209 and 161 MiB, with no change to what they keep between the last two.
  Two later runs gave 188.

## Pictures, and the large write again

Writing DPX had become slower than with 8cbe9d0. While the codec runs, the request threads spent as long in `malloc` and page faults as in
copying: each held write took a fresh MiB from the one arena that eight sealers were churning. Four changes were measured together:

- Held writes use the pool of buffers that reads already had.
- A first write that fills a whole request starts the stream, where it took two.
- The disk starts on a spool after 1 MiB and not 3, and the spool's name is synced then, and not at `close`.
- A large save commits the journal on its own thread, since the journal's may be deleting the spools of sent frames.

An idle 8-core virtual machine, with its memory touched beforehand; three runs of each, in turn. The frames are one real picture with bytes changed in every block.

| Until `close` returns, s | 8cbe9d0 | c1db377 | Starting the disk at 2 MiB | At 1 MiB |
|---|---|---|---|---|
| 1 GiB in 154 DPX frames | 2.05, 2.06, 1.90 | 2.06, 2.13, 2.09 | 2.00, 2.09, 1.98 | 2.04, 1.90, 1.90 |
| 1 GiB of noise in one file | 0.76, 0.76, 0.68 | 0.64, 0.60, 0.83 | 0.82, 0.60, 0.74 | 0.75, 0.65, 0.55 |

So the large write makes 1.3 to 2.0 GB/s in every build, **if the guest's memory is warm**. `bench single` gave 0.28 to 1.50 on the same machine, and its bare
disk 0.32 to 1.7. The host takes freed pages back, and a write that needs 3 GiB of new page cache waits for it: zeroing pages was then the largest item in the request
threads. Nearly half of a frame's time is `close`: three syncs, one after another. Answering a write before it is copied would save about 0.15 ms a MiB,
but every reader of a draft would have to wait for that copy. It was not built.

## What failed

- **Starting the stream at the first write** filled the power-cut test's disk. A crash had always left a stream's 4 MiB set aside for as long as
  its save was queued, and now every 1 MiB file was a stream. A start gives that space back.
- **Spooling under the draft's lock.** A buffer that is not page-aligned arrives as 1 MiB less 16 bytes
  and then 16 bytes, and the second write would wait for the first to be spooled. Held appends are now a queue.
- **Spooling a small draft 10 ms later.** The crash test lost an unfinished save: the journal said that the
  draft had changed before its bytes were anywhere. They are now spooled ahead of that commit.
- **Sending a stream of small saves in groups, every 20 ms.** Three runs each on a busy machine: 804 to 893
  files a second against 750 to 979, and a p99 of 5.6 to 6.9 ms against 3.1 to 4.7.
- **Two request threads instead of four:** 728 to 881 files a second. One run of 1,261 had suggested it.

## Another look, which gained nothing

The goals for large writes and rsync are [still missed](earlier-figures.md#large-saves). Noise was sent at 0.82 to 0.90 GB/s, against 0.79 to 0.96 for `01544c6b`. These are from a shared machine:

- In a large write the author's own cache copy took 27% of the samples, the link 16%, and the spool's page cache 15%. The last is serial, and bounds `close` near 1.4 GB/s. A spool written with `O_DIRECT` was again not built.
- rsync opens to read and write, so its `close` looked at its mappings on another thread, and then synced on a third. A single-threaded program's now stays on one.
  In turn, that gave 292, 269 and 151 files a second against 220, 246 and 192, which is within the noise.
- Writing the journal with `O_DIRECT` would save little: 8 KiB synced in 176 microseconds as now, 169 direct, and 161 with `O_DSYNC` too.
- With every disk in memory, a trivial request still took 140 to 200 microseconds under load and tracing. Waking threads costs more than the syncs do.

## Direct spools and sealing from memory, which lost

Filling the spool's page cache was three quarters of the request threads' samples. So `ae8aa10b`, "Spool streams with O_DIRECT, and seal them from their buffers", kept up to 96 MiB
of a stream until it was sealed, and wrote it past the page cache. The next commit removed it.

`write --case speed --size 512MiB` on a shared and very busy machine, in turn; each figure is a median of three. The trial's build also had other changes to the links and the allocator, which flatter it.

| | Until sent, GB/s | CPU s a GB | Peak memory, MiB |
|---|---|---|---|
| Before | 0.97, 0.87 | 2.6, 2.6 | 102, 100 |
| Both changes | 0.69, 0.68 | 2.6, 2.3 | 144, 140 |
| Before, again | 0.79, 0.76, 0.89 | 3.0, 2.8, 2.8 | 101, 100, 101 |
| Sealing from memory alone | 0.82, 1.15, 0.88 | 2.7, 2.5, 2.9 | 199, 192, 168 |

- One direct write at a time waits for the disk, where the page cache let it work alongside. Several in flight were not tried.
- Sealing from memory gained less than single rounds differ (0.56 to 1.16). Its 96 MiB filled, so sending is slower than the program's writes: speeding up the spool alone cannot meet the goal.
  In one profile the author's own cache copy took half of the sending threads' samples. That is the place to go on from.

## rsync again

For each file the mount made 3.0 syncs, of which two are promised, and slept 60 times. Of the request threads' samples, 43% were under the drive's lock, with no function of ours standing out,
12% in commits, and 11% in `/proc` at `close`. About three sleeps a file were waits for a lock.

Lazy commits now leave the work to a stream's own, a `close` that meets one waits on its own thread, and a batch waits 8 ms for a program's sync and not 2.
For 1,500 files on the same machine that cut the syncs from 4,471, 4,404 and 4,531 to 4,344, 4,225 and 4,333. The time did not move: 10.1, 7.3 and 8.1 s, against 9.9, 7.7 and 8.4.
The guess that background syncs were a large part came from a traced run, which had far more of them.
