# Cuts that survive an edit

## The problem

With cuts every 1 MiB, an edit that shifts a file's bytes shared nothing with the version before. A DNxHR
reel with one second of eight changed crossed the uplink whole, and 300 lines appended to a 1.5 MB log
stored 159 MB. [block-size.md](block-size.md) had kept fixed cuts because its cuts by content read a save
again after `close`, on one core, and let blocks grow to 4 MiB.

## By content alone, against by structure

`crates/cutter/examples/trial.rs` at commit `10396bd` has every way below. The reels pan across a real
photograph with added grain, have 24-bit stereo noise for sound, and were written by ffmpeg. Figures are
sealed bytes that are new, over the file's size, with index blocks and heads for "structure" only. Blocks
are at most 1 MiB, and the two cutters choose from 512 KiB on.

| | Fixed | FastCDC | MinCDC | Structure |
|---|---|---|---|---|
| ProRes HQ HD, one shot in ten | 0.61 | 0.124 | 0.114 | 0.097 |
| ProRes UHD, the same | 0.61 | 0.113 | 0.112 | 0.102 |
| DNxHR LB HD, the same | 0.13 | 0.167 | 0.210 | 0.107 |
| Trimmed: ProRes HD, UHD | 1 | 0.018, 0.022 | 0.021, 0.006 | 0.007, 0.009 |
| Trimmed: DNxHR LB | 1 | 0.130 | 0.062 | 0.014 |
| `+faststart` and a title: ProRes HD, DNxHR LB | 1 | 0.008, 0.048 | 0.005, 0.042 | 0.000, 0.004 |
| Rewrapped as MXF: ProRes HD, UHD | 1 | 0.68, 0.28 | 0.59, 0.22 | 0.010, 0.004 |
| Rewrapped as MXF: DNxHR LB | 1 | 1 | 1 | 0.070 |
| A 4 MB ZIP EXR with a longer header | 1 | not run | 0.21 | 0.017 |
| KiB a block: ProRes HD, UHD, DNxHR LB | 1,021 | 744, 735, 712 | 755, 754, 734 | 603, 720, 157 |

Structure wins wherever the bytes between frames change, and on short files. It costs blocks when frames
are small: DNxHR LB has six times as many as before. Grouping frames would undo the gain, since what lies
between them is what changes. Frames under 64 KiB are left to the cuts by content. The 0.070 is the sound,
6% of that file, which the MXF groups differently.

Frames are found by their own first bytes, not from the container. A MOV's index is written last, `+faststart`
moves it, and lengths are patched at the end; none of that moves a cut.

## Which cutter

| Least block | KiB a block, on noise | CPU, s/GB | MiB until cuts agree after an edit: noise, a program, source text |
|---|---|---|---|
| FastCDC, 256 KiB | 718 | 0.24 | 1.3, 1.2, 1.1 |
| FastCDC, 512 | 757 | 0.12 | 1.9, 2.0, 1.4 |
| FastCDC, 640 | 842 | 0.10 | 4.0, 3.4, 4.5 |
| MinCDC, 256 | 673 | 0.06 | 0.8, 0.7, 0.6 |
| **MinCDC, 512** | 740 | 0.04 | 1.7, 1.4, 4.4 |
| MinCDC, 640 | 814 | 0.03 | 4.2, 4.3, 8.9 |

MinCDC costs a third of FastCDC, and cutting is the one step that cannot run on several cores. It is worse on
text, where its four bytes repeat, but text is compressed to a fifth. The first choice was 640 KiB, for
longer blocks; it took over twice as long to fall into step, for a tenth fewer blocks.

The ceiling is 1 MiB so that a cold 4 KiB read stays under 1.25 MiB with its index blocks. Cuts are no longer
aligned, so about one such read in 180 lies across a cut and moves two blocks. Avoiding that would take
blocks of half the size, or cuts on multiples of 4 KiB, which an insertion would all move. So the goal is
missed there: the worst of 22 reads of noise moved 1.68 MiB, and 2 is possible. Across a cut in 10-bit DPX, three
reads fetched 1.01 to 1.02 MiB, and inside a block 0.47 to 0.52. Pictures that keep over three fifths of their size would miss it too.

Uncompressed pixels never shift within a frame, so cuts by content gain nothing there. They are cut every
1 MiB from the first pixel, which also suits the codec.

## The head, and the bytes between frames

The root holds the header and then 64 KiB, coded with the picture's hint. A head of the header alone would
make a scan that reads 4 KiB fetch a whole block. A head of a fixed 64 KiB would move the next cut whenever
the header grew.

A block for the sound and wrapper bytes after each frame would double a movie's blocks. They go in the index,
as a new kind of entry, up to 64 KiB a node. Filling nodes greedily stored a trimmed reel's sound again (0.069
for DNxHR LB), so a node now also ends where the id of its last block says. The price is an index block for
every five to ten frames of a movie with sound, and the store's walk reads each.

By reckoning, not by measurement: 200 GB of HD ProRes has about 40,000 of them and 300,000 data blocks. A store
that received them remembers both, so its walk makes only some 160 marks. One that restarted during the upload must ask for each, 128 at a
time: about 150 s at 50 ms, where fixed cuts took 75. Blocks of 157 KiB outgrow its memory of a million at about 160 GB.
Marking subtrees as they arrive would close both. With eight channels of sound each frame has an index block, so the
walk's limit of 262,144 would have refused three hours of it for good. It is now eight times that.

Each mark was also sent twice. Marks were timed with lookups, which are quicker, so every one looked late and was raced. The spare
ones were answered after the receipt, and a test counted them against the next save. They now have their own estimate: 16 requests for 16 marks, not 32.

## Cutting while the program writes

A cut depends on the cutter's state and on the next 1 MiB, nothing else. The draft remembers each cut with
that state, and at `close` the walk starts again from the top and reads only where bytes or state differ. So a
patched header costs a block or two, and the result is what sealing the finished file would give.

That must hold exactly: a committed save whose holders are lost is sealed again, with nothing remembered, and
must come out with the same root. The first version remembered the offset and the frame but not the picture's
header, so pixels sealed under a header that was later changed kept their old coding.

## Sealing gives way

Coding pictures on the general pool of threads doubled the time until `close`, as it took the processor from
the threads that answer the program. Sealing now has eight threads of its own, at niceness 10. This is
`lab bench handoff --size 384MiB --machines 5 --tmpfs --pictures`, LAN-first, two runs each in turn, on a machine
that other work kept 99% busy.

| Seconds | 8cbe9d0 | General pool | Own threads |
|---|---|---|---|
| Until closed | 1.34, 1.27 | 1.89, 1.68 | 0.93, 1.18 |
| Until a colleague has read it | 1.99, 2.07 | 2.74, 2.61 | 2.26, 2.97 |

With no core to spare, the colleague still waits for the coding, about 2 s of CPU for each GB.

That courtesy cost noise too. On a saturated machine the sealing threads waited 16 times as long as they ran, and
the runtime's 5.5 times. Now only blocks with rows to code go to them. Seconds from `close` to the commit, for 512 MiB of noise, with no idle core:

| 8cbe9d0 | Every block gives way | Only pictures |
|---|---|---|
| 0.23, 0.32 | 0.65, 0.62, 0.61, 0.61 | |
| 0.41, 0.27, 0.67 | | 0.19, 0.38, 0.66 |

The first guess, from the steady 0.6, was a timer. The pool was also rayon's, whose idle threads spun for 3% of the writer's CPU.

**Pictures still miss the goal on a busy machine.** In three pairs of runs, `close` took 1.1, 1.1 and 1.6 s against
8cbe9d0's 2.3, 1.0 and 2.1, but the colleague had read them after 2.1, 2.4 and 4.2 s against 3.2, 1.5 and 2.6. The sealing threads' profile is
55% the codec's vector loops, 11% BLAKE3, at least 7% Huffman coding and 4% the allocator, so no one fix is large. Eight idle cores would hide it.
Dropping the niceness once nothing is being written would help on a busy one, but a thread cannot take its priority back, so that needs a second pool.

## Appends

Most of the 159 MB was the last block, and the rest the root's head. After a small append the head becomes a
block, the last 4 KiB stay in the root, and what lies between is in blocks that double in length. Through
mounts that still sent 24 MB: versions that wait in the queue seal the same short blocks, and short blocks went
to the store without being offered. A block that the author's cache has seen is now offered first.

## Not done

- v210 in a MOV has no mark at its frames' edges, so it is cut by content. Trimmed, 1% of it is new; with
  other sound, 16%.
- A page changed in the middle of a database still stores its whole block.
