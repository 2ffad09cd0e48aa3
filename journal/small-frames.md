# Reading ahead of small frames, and a larger window

## The problem

Frames of 300 KB came at about 1,050 a second on four cores, and the goal is 3,000. Most reads waited for a root that read-ahead had already opened. Each of its passes built its maps afresh,
so passes were kept 5 ms apart, and each left only the next root or two where reads look.

## What was built

- **Reads find every index that read-ahead holds.** A prototype copied the nearest ones into a larger cache at each pass, which a scan of headers would overrun.
- **A pass marks what it meets, and drops the rest,** so it allocates nothing for what is unchanged, and can come sooner. The prototype skipped "settled" frames instead, whose counts were up to 50 ms old.
- **Small frames wake it by steps,** and not at each open.
- **Up to 512 frames are listed ahead,** where it was 128, and the list is topped up. Their roots count against the stream's share of memory.
- **The guesser of small neighbours leaves a long sequence alone.** It had listed the folder and opened each root a second time.

## Each change

`rushes lab bench desk --frames 3000 --frame-size 300KB --cores 4 --cache 128MiB`, on an idle Zen 3. One build had a switch for each change, and the variants took turns, three times. That build
also reads small frames direct. Cells are median frames a second (CPU seconds a GB). Like runs differ by a tenth, and each series slowed by that much from its first pass to its last.

| | Left out | Alone |
|---|---|---|
| Reads find held indexes | **1,040** (5.8) | **1,490** (4.8) |
| Waking by steps | 1,590 (5.0) | 950 (6.1) |
| 512 frames, topped up | 1,580 (4.8) | 900 (6.1) |
| A shorter pause between passes | 1,590 (**4.3**) | 940 (**7.8**) |
| The guesser stands down | 1,480 (5.1) | 930 (6.2) |

All on gave 1,510 to 1,580 (5.0) as the first pass, and 1,350 to 1,440 as the last. All off gave 920 to 1,060, and `990f25c7` gave 930, 1,070 and 1,130.
**Only the first change shows in the rate.** We had expected the shorter pause to matter. Once reads find held indexes it gains nothing in a warm office, and costs 0.7 s a GB.
It was not timed cold, where a root's coming should be acted on soon. If it gains nothing there, the pause should be long again.

Cold, at 10 Gbit/s and 20 ms, 3,000 frames came at 970 to 1,140 a second, against 710 to 740. The peak of memory rose from 135 MiB to 147 to 168 warm, and from 124 to 173 to 191 cold.

## What stands in the way

**The goal was missed by half, and the prototype's 1,750 was not reached either.** These are microseconds for each frame, from call stacks on a busy Zen 5, where profiling itself slowed the desk:

| On the mount's thread, in line with the program | | On the two network threads | |
|---|---|---|---|
| Copying the reply | 74 | Receiving, and the link's cipher | 288 |
| Recording the read as a base | 54 | Writing two blocks to the cache | 289 |
| Looking up earlier loads and bases at `open` | 48 | Searching for them | 151 |
| The lookup, the release and taking requests | 76 | Sending | 117 |
| This crate's open and read | about 40 | Read-ahead, with opening the root | 66 |

A frame may take 333 µs in all, with the program's own look and three wake-ups. So the limit is now the chain of requests, and then the cost of two blocks. Planning is a twentieth of it.
One block for each such frame would halve the second, but a scan of headers would then pull whole frames, so it was not built.

## A second look

A frame of 300 KB takes six requests: a lookup, an open, two reads, a flush and a release. The mount reads `/proc` once, for the caller's name, and by the code it enters the drive's lock about eight times.
On a desk that had read the frames before, and under a profiler, a frame took 770 µs. The answering thread spent 151 in the drive, 130 in replies, 33 in this crate's open, and 137 awake for the next request.
The network threads spent 650, so 3,000 frames a second would need all four cores of that machine.

These are frames a second, from the same benchmark on an idle machine, three times in turn. `990f25c7` gave 1,000, 1,040 and 1,040.

| | Warm | CPU seconds a GB | Verdict |
|---|---|---|---|
| Reads report before they are answered | 1,710, 1,720, 1,800 | 4.3, 4.2, 4.0 | Kept |
| All but the first report afterwards | 1,740, 1,510, 1,650 | 4.2, 5.0, 4.5 | Removed. We had expected 35 µs a frame. It is the commit "Report a played frame's later reads once they are answered" |
| That, and no flush, by `FOPEN_NOFLUSH` | 1,880, 1,730, 1,970 | 4.0, 4.3, 3.7 | Rejected: a `close` would no longer end its process's `fcntl` locks |
| That, and the long pause between passes | 1,800, 1,560, 1,770 | 3.8, 3.9, 3.5 | See below |

**The short pause stays, since it gains when cold.** 2,000 cold frames at 10 Gbit/s and 20 ms took 1.78, 1.71 and 1.74 s with it, and 1.87, 1.81 and 1.91 s without. It costs 0.5 s a GB.

## The larger window

A fast cold stream on a long link is led by 140 ms and up to 240 MiB, where it was 80 ms. **For a lone reader that gains nothing.** With 72 frames of 4K DPX at 10 Gbit/s and 20 ms it took 0.564, 0.573 and 0.568 floors,
against 0.554, 0.567 and 0.562 without, and 38 MiB more. It is meant for a room whose readers stall, where it was not timed by itself. If it gains nothing there either, `STALL_ROUND_TRIPS` should go.

Its first form also applied with no round trip. A reader of noise beside its store then took 300 MiB, and failed the test of a file past 4 GiB.

## What was held

These are from a busy Zen 5, in turn with `9b08aa06`, before the guesser's change and the bound on roots.

| At 1 Gbit/s | Before | After |
|---|---|---|
| Six readers of DPX, floors | 0.488, 0.485, 0.484 | 0.484, 0.487, 0.485 |
| Their peak, MiB | 92 to 94 | 95 to 98 |
| `morning --length 0.25`: a scrub's p99, ms | 234, 214 | 218, 170 |
| Its timelines: bytes pulled over bytes read; late frames | 1.101, 1.103; 0, 0 | 1.101, 1.119; 0, 1 |

**Nothing here grows with a sequence.** In a profile of the heap, opened roots took 10.0 MiB after 5,000 frames of 16 KB and 10.3 after 40,000. The files' patterns took 1.2 and 1.8, and are bounded by their count.

## A large block

For frames of DPX this crate's planning is 0.02 CPU seconds a GB, and openers are switched out about twice for each MiB at most, so there was no hand-over to remove. A block's body is now decrypted into memory that
stays with its thread. On eight cores that did not show beyond the noise. The rest of opening a block is [the decoder](decoder-roofline.md).
