# The trips and syncs of a small save

## The problem

Over S3 a save of 1 KB made six trips in a row before a colleague in another office could read it: the block's PUT, a check that this is still the studio's bucket, a HEAD of the same block for the
receipt, that check again, the PUT of the hub's log, and the colleague's GET. And `tar` synced nearly four times for each file, since it sets the times, the owner and the mode before it closes.

## The bucket

| Option | Verdict |
|---|---|
| A walk believes a write of the last second | No. In a trial it vouched for names that the collector had just barred, and missed a block that had just been damaged |
| The receipt comes in the PUT's answer, if the block is a whole file | Kept. Its epoch is from before the write, and the write is repeated if the collector's list has changed. It serves once, and every walk stays strict |
| The check goes beside the PUT, as the log's does | Kept, but only for such a file. The log's own check follows before it commits. A machine that drops its last copy on the store's word still gets a check afterwards |
| The store serves such files from memory for five seconds | Kept, for readers only. It has at most 256, and a later read still finds a loss |
| Small files inside the log, or in packs | Not built. The first puts their bytes in Raft, backups and listings. The second saves no trip |

That leaves two trips: the block, and the log. These are the medians of `rushes lab bench turns --bucket-latency 50ms --turns 10`, in ms, in three runs that alternated on a busy machine.
The new side was an optimized test build, and 990f25c7 a release build.

| | 990f25c7 | Now |
|---|---|---|
| 1 KB, until it is read in another office | 351, 371, 366 | 148, 148, 143 |
| 100 KB | 361, 359, 379 | 148, 153, 145 |
| A turn at `flock` | 372, 388, 392 | 158, 165, 156 |
| A turn at a lock file | 480, 464, 502 | 293, 305, 305 |
| A turn at SQLite | 445, 470, 436 | 227, 214, 213 |

The aim of 130 ms was not reached there. Two trips are 100 ms of it, and the rest was not traced. The three changes were timed alone only as trials at 990f25c7, from 336 to 358 ms:
the check beside the PUT gave 273 to 281, serving from memory 272 to 283, and sparing the walk 229 to 238.

## Syncs

I reasoned that a new file is not on the disk until its first save, so that a sync of its attributes before then protects nothing, and 1fe4e344 let them go with that save.
That was wrong. The sync is what puts the new file on the disk, and the last release promises it ([W24](bugs/W24-unsynced-copy-and-time.md)). The journal's own sync, 10 to 20 ms later, hid the loss from
W24's test on an idle machine. Under load that test failed 10 times in 12, and a new one, which freezes the mount as the call returns, 11 times in 12. With the change taken out, both passed 100 times.
So `tar` again syncs 3.8 times for each file, as in the last release.

The mount's syncs were counted with `perf stat`, for `tar -x` of 2,000 files of up to 4 KB and `cp` of 24 frames of 8 MiB. Other work shared the disk, so trust the counts, and not the times.

| | Syncs for each file | Seconds |
|---|---|---|
| `tar`, 990f25c7 | 3.8 | 13.8, 12.8, 13.6 |
| `tar`, with neither change below | 3.8 | 12.9, 15.8 |
| Attributes go with the first save. Taken out, as it broke a promise | 1.7 to 2.0 | 10.3, 9.4, 12.1 |
| Also resting up to 200 ms between batches, while the queue keeps growing | 1.5 to 1.6 | 8.9, 8.8, 11.2, 10.7 |
| Frames, 990f25c7 | 6.4 to 7.3 | 0.52, 0.61, 0.70 |
| Frames, with `sync_file_range` in place of the early syncs | 4.2 to 4.9 | 0.54, 0.95, 0.44 |

The longer rest was dropped: its gain was within the noise, and it delays that desk's other saves and lock files. So was `sync_file_range`. I had expected fewer syncs to be quicker, and they were not.
In a bare test of the same writes it made no difference to frames, and halved the rate for one file of 200 MiB, from 880 to 1,070 MiB/s to 270 to 520. Both deserve another trial on an idle disk.
