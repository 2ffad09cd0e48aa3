# The cache's layout

Two things were wrong with a file for each block. Writing it was up to a fifth of a reader's CPU. And a cache of 8 million
took 22 s and 2.4 GiB to mount, because every name was listed first, into three trees.

Figures here are from a shared machine with a load of 20 to 70.

## Writing

A C program replaced 1,200 blocks of 400 to 700 KiB on ext4, twice over. CPU seconds a GB, without writeback, which adds 0.06 to 0.15:

| | Old block in the page cache | Not |
|---|---|---|
| A new file | 0.89, 1.02 | 2.35, 0.47 |
| The evicted file, renamed and written over (as before) | 0.38, 0.43 | 1.42, 0.43 |
| A new file, O_DIRECT | 1.37, 0.65 | 1.57, 0.42 |
| One large file: a hole made, then filled | 0.51, 0.57 | 0.47, 0.39 |
| **One large file, written over** | **0.08, 0.07** | **0.15, 0.16** |
| The same, O_DIRECT | 0.25, 0.21 | 0.17, 0.13 |

The first plan was to let the file system allocate, by making a hole for each eviction. That gains nothing. O_DIRECT would send each
peer to the disk for what was read a moment ago. So the cache allocates pages itself, and writes over them.

Blocks leave by age of use, and a copy may arrive old, so a log would need compacting. Instead a block takes the tightest gap, and gaps may take
a sixteenth of the capacity. Beyond that, or when the disk fills, the longest becomes a hole. Holes in 5,000 writes, in a model of 1 GiB whose order of use is scrambled, for one range of sizes after another:

| KiB | 500 to 1,024 | 1 to 200 | 300 to 600 | 1 to 1,024 |
|---|---|---|---|---|
| Tightest gap | 90 | 0 | 3,360 | 2,241 |
| With an eighth for gaps | 0 | 0 | 1,823 | 32 |
| **Short holes rejoin their neighbours** | 194 | 1 | 2,440 | 176 |
| And evicting ahead, for more choice | 26 | 1 | 1,959, then 2,424 | 353 |

A narrow range of sizes, evicted in no order, still pays for a hole in half of its writes. Letting a block lie in two pieces would probably mend that, and was not built.

At first a background copy also evicted to widen a gap. A test of small caches then lost a block once, so now it does not. That test fails
now and then without slabs too, so the cause is not proved.

## What keeps a file

A protected copy may be one of the last, and its name says all about it, so no damaged index can cost one. That layout is version 1's. So
an old cache is used where it lies, and turns into slabs as its blocks are evicted. Copying it would have taken hours, and needed the same code meanwhile.
The price: until it has turned over, it is listed as slowly as before, though behind the mount. A released copy stays a file too.

Files are opened for each call, as before. That is how a deleted or unmounted cache is noticed.

## Memory

A copy is 48 bytes, in sorted runs of up to 256. Only each run's oldest is in a tree, which keeps eviction exact.
By itself, with its indexes in the page cache, a cache of 8 million opened in 0.5 s, was listed in 2.0 and 1.9 s, and took 380 MiB.

## Serving

A peer hashed all that it served, and its reader hashed it again. Leaving the check to the reader needed a message back, and would have had
honest peers shunned after a power cut. A CRC in the block's row finds the same damage, at the holder.
