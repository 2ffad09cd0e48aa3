# Small requests: one thread answers

## The problem

A warm `find` took 0.3 ms a folder, for five or six requests that each need a few microseconds of work. The profile was sleeping and
waking. The kernel hands a request to the thread that has waited longest, so each of four threads in turn woke on an idle core, with cold
caches. Fewer threads had been tried, and lose when one of them waits for the disk.

## The options

On an idle 8-core virtual machine, with 3,000 files in 300 folders. These are single runs.

| | Warm `find`, s | rsync in, s |
|---|---|---|
| Four threads listen | 0.10 | 7.9 |
| One listens while there is one caller, and the others rest | 0.08 | 6.8 |
| It also watches the device for 100 microseconds before it sleeps | 0.04 to 0.05 | 5.4 |
| **The same, for up to two callers** | 0.05 | 4.5 |

fuser owns the loop, and is used unpatched. So a thread rests inside its handler, after it has answered. It rests only while the
other keeps answering, and for a millisecond past that. So it needs no signal when the soloist blocks or the drive is unmounted.

- **A run takes 16 requests to begin,** and a transfer of 128 KiB ends it. Playing and copying frames never spin.
- **A third caller ends it,** since parallel writers share syncs only if they are answered side by side.
- **On a saturated machine it lost.** With 48 busy loops beside a load of 70 on 32 cores, a small rsync went from 1.3 s to 2.5, with or without
  yielding: a thread that spins waits its turn for a core, and one that sleeps is let in at once. Now a soloist that finds it has been off its
  core stops runs for 16 times as long. With a fixed 100 ms, two pairs of runs gave 1.7 and 0.8 s against 1.1 and 1.3, which is within that machine's noise.

A caller used to be recognised by opening and reading its `stat` in `/proc`, about 20 microseconds, seven times for each file of an rsync. The last
four now keep their `comm` open: one read, which fails once the thread has gone.

## The regressions that were not

Small saves had been recorded as slower than with 8cbe9d0, from runs on different hosts. Taken in turn on the one idle machine, with `bench single`:

| | 8cbe9d0 | c1db377 | With one thread answering |
|---|---|---|---|
| 100 KB save, p50, ms | 1.23, 1.25 | 1.30, 1.00 | 1.32, 1.12 |
| Small files a second | 1,139, 1,229 | 1,293, 1,376 | 1,380, 1,500 |
| Readable elsewhere, p50, ms | 8.0, 8.3 | 6.9, 7.4 | 7.2, 7.7 |
| rsync of 20,000 files, s | 55 | 38 | 35 |

Half an hour later the host was busier. In turn, c1db377 then made 559 to 825 files a second against 774 to 998 with the soloist, saved 100 KB in
1.65 to 2.04 ms against 1.54 to 2.00, and took 55 and 58 s for the rsync against 41 twice. So only runs in turn can be compared. A new 1 KB file gains little from the soloist:
half of its 0.65 ms is `close`, whose sync shares the disk with the store and the hub.

One cost belongs to the test disk. ext4 without a journal steps over every inode freed in the last minutes, so after one lab has been deleted, the
next spends up to a quarter of its samples creating the cache's files.
