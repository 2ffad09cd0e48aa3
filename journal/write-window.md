# A write needs only a window of disk

## The problem

On a 1 GiB disk a movie got ENOSPC at 1,001 MiB, when the store already had 999 MiB of it, and the cache had gone from 250 MiB to nothing.
Frames that outran the uplink failed too. Blocks were sent early, but no byte of a spool was ever given back, and no writer was ever slowed.

## Giving disk back

Only the last was built.

| Option | Why not |
|---|---|
| Punch holes in the spool, under the draft alone | Queued saves, copies by reference and reads under way share that spool. One of them would read zeros, and a checksum cell is up to 128 MiB |
| Punch holes, and let the spool say where each range has gone | Every save then sees it. But a committed save must seal to the same root again, and cuts beside stored bytes differ |
| A new kind of extent, for a run of sealed blocks | Every reader of extents gains a case, and a record lists each block |
| **Short spools, and the file's start sealed as a stored file** | Chosen |

A stream of writes moves to a new spool every 256 MiB, or an eighth of the window. To free the oldest, the draft's start is sealed as if it were
a whole file, which reuses the blocks that went early. The hub holds its new blocks, the store confirms them, and the draft's log is
replaced by one that takes those bytes from that file. The spool then goes as any does, when nothing refers to it. So reading, rewriting a
header, recovery and the final save needed no new case: they were all there for editing a stored file.

Scattered small rewrites do not count towards a spool's length. Otherwise each old spool of a disk image would linger for its last few bytes.

## When a writer waits

Unsent bytes may take the largest of: the disk down to just above where the cache gives way; a quarter of what they and the cache have
together; and half of what other programs leave. The second keeps a render at full speed where the cache has taken the whole disk. A draft
looks once for each MiB that it writes, so a log or a database seldom waits, and a file's first write may overdraw, so small saves pass a stream.

A `write` cannot be interrupted, so one goes ahead after ten seconds unless it would fail. With no progress for 30 s, or offline, nobody waits.

A recording that syncs has committed versions that hold every spool until [their walk](quick-receipts.md). On a short disk they let go once the store has
confirmed what they brought, which are the terms on which a draft frees.

## What it costs

- A freed range is read from the office or the store, so offline it gives EIO. `+faststart` reads the whole movie back.
- The `close` of a file that was freed waits up to 25 s for the store to look for its blocks, and fails if one is lost. Past that it succeeds, and the commit finds any loss.
- A large new file has a change log once it has a second spool: one small write for each of the program's.

## Measured

[The manual](earlier-figures.md#large-saves) has the runs on an idle machine. They overlapped two runs of `--case requests`. The uplink carried 1.01 to 1.02 of the size.

One earlier run on a shared machine, with 79 MiB free, left the cache whole. On the idle one, with 66 MiB free, the cache lost half or nearly all. That is not traced. The likely cause is that the window
ends only 3 MiB above where the cache gives way on so small a disk, and a stream sets 4 MiB aside. The margin is a fortieth of the disk, up to 512 MiB.

## The margin beside the cache

`s14_a_movie_larger_than_the_disk_*` found the cache emptied in 3 runs of 72. The margin was a quarter of what the cache leaves free, which on a small disk is less than
the writes that have been let through. It now counts those too, and 160 runs passed. The benchmark then kept 29 MiB of 31 in three runs, but its movie took 1.55 to 1.66 floors.
Other benchmarks ran beside it, and whether they or the smaller window slowed it is not traced.
