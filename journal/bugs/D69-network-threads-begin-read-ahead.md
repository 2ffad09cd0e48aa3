# D69: a network thread can begin the kernel's read-ahead

**Cause.** Read-ahead marks a page, and whoever reads that page begins the next stretch, even with `RWF_NOWAIT` and with every page that it asked for present.
A script that made the calls of `get_at_once` over a cold file of 64 MiB began 62 MiB of disk reads in them. Beginning one can wait for a place in the disk's queue.
No such wait was seen in three runs with a hung disk.

Figures are from a shared machine, with ext4 and 8 MiB of read-ahead.

| Option | Result |
|---|---|
| `FADV_RANDOM` on the network thread's descriptor | No change: the mark is on the page |
| `FADV_RANDOM` on every read (`943a8cb3`, "Read slabs with no read-ahead by the kernel") | None begun. But a script's cold reads of 600 KiB, four at once, fell from 2,022, 2,376 and 2,076 MB/s to 1,091, 1,419 and 1,112. Single reads of 32 KiB fell to a fifth |
| The next 8 MiB must be in the page cache too | None begun. But slabs have unwritten gaps, so warm peers handed 475 and 536 reads to disk threads, not 123 and 122 |
| **The next 9 MiB, but for a 32nd** | None begun in the test. 122 and 135 were handed over, against 129. Its cost in CPU was lost in the noise |

**Still open.** A small gap, or read-ahead set above 8 MiB, can still begin a read.

**Test.** `reading_at_once_never_sets_the_disk_to_work`.
