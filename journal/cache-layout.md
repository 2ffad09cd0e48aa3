# The cache on disk

## The problem

Every byte that a workstation reads passes through its cache, at over 1 GB/s. The same cache holds
the office's copies, which are evicted in a set order, and unarchived blocks, which a power cut must
not lose. It has to restart quickly with a million blocks.

## One file a block, and nothing else

| Option | For | Against |
|---|---|---|
| Pack files and an index | about 20% faster to write at 1 MiB (3.1 against 2.6 GB/s in a trial of both layouts on ext4), and 2.6 times at 16 KiB | eviction by class leaves holes, so it needs a compactor; the index must survive crashes |
| A file a block, and a database of their standing | simple names | two records to keep in step, and a write to the database for each read |
| **A file a block, whose name holds its standing** | one record; a restart is a listing with no `stat` | a change of class is a rename; after a restart, last use is known only to the day |

Only the last was built. A file a block is already twice as fast as a 10 GbE port.

Ordinary copies are never synced: a torn one fails its hash and is replaced. That is not enough for a
protected copy, because a machine vouches for it without rereading it. So a protected name appears
only after the data is synced, and protecting an existing copy writes it afresh in case it was torn.

## Eviction

The plan was a strict order: copies merely read, then third, second and last copies. Taken
literally it has two faults, both of which appear once a cache is full.

- Office copies squeeze the machine's own reads down to a single block. Reads now keep an eighth.
- Last copies from months ago outrank the third copy of today's work for ever. A copy unused for five
  days now goes first, whatever its class.

Weighting age by class, in place of both rules, was rejected on paper: one long `cp` makes every read
copy seconds old, and would then flush the office's last copies ahead of them.

The cache also leaves 2 GiB of its disk free, or a tenth of a small one, because saves are staged on
the same disk and matter more.

A large ordinary copy is written over the file of the copy that it evicts, which is four to seven
times cheaper than removing one file and making another ([read-path.md](read-path.md)). A reader that
had the old file open sees a wrong hash, and the rule below already covers that. A protected copy
always gets a new file.

## A loop longer than the cache

Evicting what was read longest ago removes exactly what a loop wants next: a 290 MiB movie in a 256 MiB
cache was pulled whole on every lap. Evicting at random would keep about three quarters of it, but also
throws out fresh read-ahead, so it was not built.

The cache now remembers when its last 65,536 evicted copies were used. One that comes back, and was used
before everything that is still here, belongs to such a loop (the test of the LIRS policy). These pass
through a quarter of their class, first in and first out, and the rest of the loop stays. The quarter is
room for read-ahead. A shot that was evicted but now fits fails the test on its second lap, and stays.

## Locks

One lock guards the inventory and is never held across I/O. A block's file changes only under one of
256 stripe locks. A read takes no stripe unless it fails, since the likeliest cause is a rename; only
a second failure, under the stripe, counts as damage.
