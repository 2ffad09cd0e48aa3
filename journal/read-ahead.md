# Reading ahead

## The problem

Read-ahead belonged to a handle, and its window was a number of bytes. In `lab bench morning`, 8cbe9d0 pulled
1.52 times what a room of timelines read, took 1.7 s over a scrub, and needed 850 MiB for 200 open files. It lost
its place at each reopen, took `cam_1.mov` for a frame, and missed the number in `shot.1001_v2.exr`.

Every figure below is a single run on a 32-core machine at a load of 150 to 300. Bytes are firm, and times are not.

## The design

**A stream has a pace, in the program's own time.** That clock stops while a read is under way. So a copy on a
crowded link still looks flat out, and gets a fair share. A player is led by a time: 150 ms and four round trips, or
a tenth of what it has played. The lead is what a cut wastes, so the waste is about a tenth however long the shots are.

**A pattern is trusted in proportion to what it has read.** After a seek that is twice the bytes. If the last seeks in
the file were brief, this one is expected to be as long, and all of it is due now.

**The window moves on while a read waits**, at the rate that the stream had been getting. So a block that takes 2 s
does not idle the link, and no window is sized for the worst request.

**Three zones share one budget:** 8 MiB decoded, 40 MiB in memory as it came, and a quarter of the cache's room
for reads. Shares follow demand. Equal shares would give a 4K player the same as each of thirty audio stems.

**Clips are told from frames** by extension and size, and otherwise by being read beside each other for longer than a
frame takes. **The frame number** is the run of digits with the most neighbours in the folder. A name in which two
numbers change together is not followed.

The batches that kept pulls in order are gone, since the store now sorts by due time.

## Each machine for itself, or the office as one

Readers who start at different frames each pull a part, and then all need each other's parts.

- **Gleaning.** A machine that waits on the uplink asks keepers which of its later blocks the office has, and fetches
  those into its cache. It pulls nothing.
- **As one** (`bf6fb19`, `RUSHES_TRIAL_GLEAN=as-one`). Once a machine sees any of its later blocks in the office, it asks
  for them all, in an order that every machine shares.

| 250 Mbit/s and 2.5 Gbit/s | Neither | Gleaning | As one |
|---|---|---|---|
| `spread --length 0.3`, 8 readers: slowest over the floor | 1.080, 1.074 | 1.073, 1.052 | 1.050, 1.135 |
| Longest wait, over the fair share | 4.2, 3.9 | 4.4, 7.9 | 4.2, 6.1 |
| `mixed --length 0.4`, 10 people: late frames | | 0 | 3 |
| Its uplink bytes, over distinct bytes | | 1.054 | 1.054 |

These runs do not separate them. Gleaning was kept on principle: a wrong guess costs only the LAN, where pulling
as one could cost the uplink gigabytes that nobody reads. What it can save is the last pass over the LAN, a tenth of
the floor on these ports, and [far more on slower ones](eighty-machines.md#readers-who-start-at-different-frames). Whether it lengthens the longest wait needs a quiet machine.

## What went wrong

- Trust grew with bytes read, and a run outlived its program. So each ffmpeg that probed a file earned the next one more
  read-ahead: three identical scrubs pulled 33, 23 and 22 MB. Counting only new bytes made that 34, 0 and 0.
- 200 clips read in turn were pulled 3.4 times over, through a cache that they overran. The first two guesses blamed the
  head start that a cold stream gets, which is now shared. Then the pace was found to fade with time alone, so that after a
  rest of seconds one read looked like a burst. With that mended it was still 2.0, in 13 s, against 1.29 and 5.3 s for 8cbe9d0.
  A trace of every read (`RUSHES_LOG=rushes_reader=trace`) put 9 s in the second turn: each clip had seemed to stop, and waited
  30 to 55 ms behind the others' read-ahead. Now a file that is resumed wakes the 16 that were begun after it, and a
  stream that reads seldom is led by one burst. That gives 1.49 to 1.58 and 5.1 to 6.3 s. Each file still ended with one
  burst and part of a block unread. So a file that is read seldom, and whose turns are foreseen, is no longer led between them. In the
  full-length room that took the bytes from 1.26 to 1.11, which is the part of a block, and memory from 143 to 112 MiB, in the same 8.4 s.
- **Loaders were taken for players.** One that checks what it reads seems to rest while it is being fed. Its whole window then
  went first, which kept it fed. In a room with no player, most bytes were granted by time, and the others waited
  up to 1.1 s for a MiB. Now a stream that could fill the uplink must keep up for a second first. The trial that a new
  stream gets had the same effect, at 25 MB for each loader, and now covers 8 MiB.

## Where it stands

`--length 0.5`, with 1 Gbit/s and 20 ms. The cores were 94 to 100% busy, except in the starred runs, which had half of them
free. Those came before the trial was cut and the root was listed early. The figures for 8cbe9d0 above are from full-length rooms.

| | Runs | Goal |
|---|---|---|
| Timelines: uplink over distinct bytes | 1.11, 1.11, 1.10 | 1.2 |
| Late frames; seek p99 in ms | 0, 0, 0; 148, 145, 140 | 0; 150 |
| Scrub or first frame, p99 in ms | 331*, 420, 373, 348, 345, 587 | 300 |
| Different starts: longest wait over the fair share | 5.6*, 5.2, 7.2, 8.4 | 2 |
| Their slowest, over the floor | 1.06*, 1.56, 1.18, 1.56 | 1.10 |
| 200 files, peak MiB | 134, 146 | 200 |
| Crowds of 4 and 8 on pictures, peak MiB | 101, 105, 107 | 120 |
| A bucket of 50 ms, with 2 s for 1%: share of the link | 0.93, 0.98 for 1 GiB; 0.86, 0.92 for 512 MiB | 0.9 |

| `mixed --idle 0 --lose 0`, seeds 21 and 22, side by side | Now | 8cbe9d0 |
|---|---|---|
| Scrub in ms: p50; p99 | 143, 97; 644, 451 | 120, 155; 1,544, 600 |
| First frame in ms: p50; p99 | 241, 292; 1,294, 945 | 445, 213; 1,880, 1,431 |
| Slowest person, s | 25.7, 22.9 | 28.5, 23.4 |
| Longest wait for a MiB, s | 0.82, 0.29 | 0.43, 0.29 |
| Uplink over distinct bytes | 1.09, 1.04 | 1.14, 1.18 |

The longer wait was not traced. The likely cause is large first frames, beside which loaders share a sixteenth of the link.

Scrubs and different starts have since been [traced and partly mended](due-times.md#a-scrub-traced), and so has the [overloaded room](overload.md).

**Half of a first frame was its path.** In the starred run the reads took 135 to 150 ms: 37 for the root block, and 105 for data
that the link needs 67 for, after a round trip. The other 155 ms came before the first read, and match four folder listings
in turn, at 37 ms each behind the link's queue. The root folder is now listed on coming online, which leaves three. To close the
gap, the hub would send the listings of a few small subfolders with a folder that a path passes through. Asking
ahead cannot help, since the program asks for each listing as soon as the last has come.

**The longest wait in `spread` is the first MiB.** It includes the listings, and eight first frames on a link that is still
ramping up. Five round trips and eight MiB are 2.5 fair shares already. In the one run traced since the trial was cut, later reads waited
165 ms at most, which is 2.5 shares. The slowest reader's time is CPU: after the uplink finishes, each has seven eighths of the
sequence still to read and check. Three rooms at once on saturated cores took 1.9 to 2.9 floors, and 8cbe9d0 took 2.1 to 2.2.

**The bucket** loses half a second to the root, an index and the first blocks in turn. After that the link stays nearly full.

**Not measured again:** the 10 Gbit/s uplink, which needs idle cores. A peak of 185 MiB, seen once in a crowd of pictures, did not recur.

## Planted bugs

Each unit test of the patterns and the budget failed under at least one of 26 planted bugs. So did the studio tests for
clips, seeks, reopening, loops, gleaning and holes. Two are weaker than they look:

- The test of 200 streams **has not been seen to fail**. With the budget unshared and every lead at its longest, and a
  rest added after each turn, it peaks at 168 MiB against 122, and its limit is 250.
- The test of a first frame fails when no read is urgent, but not when only the rest of the frame loses its urgency. A unit test covers that.

## Holes

`cp` looks for holes only when `st_blocks` is short of the size, and a listing does not say how much of a file is holes.
Recording that in the hub would change a stored format, and fetching roots for `stat` would make `ls -l` slow. So opening a file of
16 MiB or more waits for its root, as its first read would, and corrects the figure before `cp` calls `fstat`.
