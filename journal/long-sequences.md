# Nothing grows with a sequence

## The problem

Over 100,000 frames of 16 KB, through full caches of 32 MiB, a writer's memory climbed from 52 to 199 MiB and a reader's from 128 to 238.
The goal is 1.2 times the figure after 5,000 frames. `rushes lab bench sequence` now repeats that.

## What held it

The mounts ran with jemalloc preloaded and `MALLOC_CONF=prof:true,lg_prof_sample:16`. These are the writer's live bytes, in MiB, so small figures are rough.

| | Before: 5,000 frames | 50,000 | After: 5,000 | 40,000 |
|---|---|---|---|---|
| The mount's inodes | 2.2 | 22.9 | 2.0 | 1.8 |
| The mirror's entries and pages | 2.2 | 22.9 | 2.3 | 4.6 |
| Bases and remembered saves | 8.3 | 30.8 | 6.8 | 13.2 |
| All | 20 | 85 | 21 | 30 |

The first guess was the queue or the remembered saves, and it was wrong. There were two causes.

- **The inodes of files that were made here had no bound at all.** Only a lookup put a file in line to be dropped from the kernel. Now a creation does too, and a rename moves its place.
- **The rest were caches that filled slowly:** 150,000 inodes, 16,384 rows of each table, and 32,768 entries of open pages.

Rows and pages are now cached by 4,096. They are all on the disk, so no conflict check loses anything.

| For the inodes | |
|---|---|
| 4,096 for all files | Not built. A second `ls -l` or `git status` of a large tree would ask the mount for every name again |
| 4,096 for each folder | Not built. A reel of a hundred shots would still grow |
| **A numbered file that has been opened goes after 4,096 later files** | Built. Other files, and frames that were only listed, keep the old bound |

Dropping an inode drops its pages. So a loop of over 4,096 frames is read from the block cache each time, even if the frames are small enough for the page cache.

## Measured

One run of `rushes lab bench sequence`, with a debug build on a very busy machine, so the rates say little. Memory is in MiB, without the program's own pages.

| Frames | 5,000 | 10,000 | 25,000 | 50,000 | 65,000 | 75,000 | 100,000 | Last over first |
|---|---|---|---|---|---|---|---|---|
| The writer's memory | 38 | 46 | 57 | 63 | 68 | 96 | 97 | 2.6, from 3.8 |
| Its frames a second | 309 | 352 | 295 | 496 | 496 | 443 | 579 | |
| The reader's memory | 94 | 99 | 103 | 106 | 109 | 133 | 133 | 1.4, from 1.9 |
| Its frames a second | 659 | 1,207 | 1,127 | 1,211 | 1,358 | 1,271 | 1,083 | |

Both end level, and **both miss the goal.** Each takes a step of about 25 MiB between 65,000 and 75,000 frames, which calling `malloc_trim` every five seconds did not remove.

The profile had the cause. A table keeps the keys of the folder in which it last found nothing, and those grew by 8 MiB, up to 65,536 keys. It then dropped them,
and tried to read them again, with their rows, in ever larger scans. That bound is now 4,096. A new name in a larger folder costs one query of SQLite.
The table above is from before that change.

## With the release build

![Memory and rate over 100,000 frames](long-sequences.svg)

Each row is one run on a very busy machine, with the lab in memory. The plot is of the last. The step has gone, the rates do not fall, and memory is nearly level from 60,000 frames on.

| MiB after 5,000 frames, and after 100,000 | The writer | The reader |
|---|---|---|
| `d652dc00` | 41, 68: 1.7 | 109, 123: 1.13 |
| With a probe in it | 42, 70: 1.7 | 105, 118: 1.12 |
| `d652dc00` with four of the C library's arenas, not 16 | 35, 57: 1.6 | 98, 108: 1.10 |
| With two, at which a read took 1,090 µs of processor, not 600 | 31, 52: 1.7 | 90, 95: 1.06 |
| `6386d22b`, which no longer holds the folder's listing | 40, 76: 1.9 | 93, 112: 1.20 |

**The writer misses the goal, and the reader is at its edge.** The reader's first figure had hidden something that did grow. To tell the console how far a sequence has been read, it held the folder's whole listing
for a moment, and then every name. It now goes through the listing a page at a time, and keeps 16 bytes a frame. So it starts 12 to 16 MiB lower and ends 6 to 11 lower, which makes its ratio worse.

The writer's live bytes, by jemalloc's profile, go only from 20 MiB to 26. The mirror's pages add 3, and the cache's memory of what it has evicted adds 2, up to its bound.
The rest is the allocator's. The gaps in the C library's heaps go from 11 MiB to 25, and the heap for blocks, which also takes large tables, from 3 to 9. Over 30,000 frames, calling `malloc_trim` every two seconds saved 4 MiB.
Under jemalloc the ratio is 1.25, but only because it starts at 71. Neither was kept. Nor were fewer arenas, which save 10 MiB and leave the ratio as it is.

Reading 50 GB through small caches was not run, for want of disk.
