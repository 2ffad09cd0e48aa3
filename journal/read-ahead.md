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
the floor at most. Whether it lengthens the longest wait needs a quiet machine.

## What went wrong

- Trust grew with bytes read, and a run outlived its program. So each ffmpeg that probed a file earned the next one more
  read-ahead: three identical scrubs pulled 33, 23 and 22 MB. Counting only new bytes made that 34, 0 and 0.
- 200 clips read in turn were pulled 3.4 times over, through a cache that they overran. The first two guesses blamed the
  head start that a cold stream gets, which is now shared. Then the pace was found to fade with time alone, so that after a
  rest of seconds one read looked like a burst. With that mended it is 2.0, and **still worse than 8cbe9d0**: the
  first halves of 4 MiB clips take 13 s and pull the whole of each, against 5.3 s and 1.29. The rest was not traced. Each clip is
  led by two or three reads, rounded up to a block, and its first 512 KiB earn it no lead at all.

## Where it stands

`--length 0.4` or `0.5`, with 1 Gbit/s and 20 ms. The figures for 8cbe9d0 above are from full-length rooms.

| | Runs | Goal |
|---|---|---|
| Timelines: uplink over distinct bytes | 1.09, 1.11 | 1.2 |
| Late frames; seek p99 in ms | 0, 1; 214, 120 | 0; 150 |
| Scrub or first frame, p99 in ms | 504, 601 | 300 |
| 200 files, peak MiB | 146 to 164 | 200 |
| A bucket of 50 ms, with 2 s for 1%: Mbit/s | 737, against 897 with no delay | 0.9 of the link |

## Holes

`cp` looks for holes only when `st_blocks` is short of the size, and a listing does not say how much of a file is holes.
Recording that in the hub would change a stored format, and fetching roots for `stat` would make `ls -l` slow. So opening a file of
16 MiB or more waits for its root, as its first read would, and corrects the figure before `cp` calls `fstat`.
