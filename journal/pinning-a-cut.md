# Pinning only what a cut uses

## The problem

A cut uses about a twentieth of its clips, and a pin took them whole. The goal was 1.3 times the bytes used, with ffmpeg rendering the cut offline.

## The design

A timeline is a scope like a folder, so following, retrying, standing in and unpinning are the code that was there. Only the last of each group was built.

| Question | Option | Why not |
|---|---|---|
| Who reads the timeline | The command, which sends byte ranges | Nothing would follow the next save |
| | **The workstation, at each change.** It pins the timeline and the indexes too, so a restart needs no record and no network | |
| Which bytes are a frame | A share of the file, by time | Wrong for any varying bit rate, and finds no key frame or sound |
| | The cutter's search for frames' headers | It reads the whole clip |
| | A demuxing library | They read through a blocking file, where we need ranges from the network, and none that we knew of reads MXF |
| | **Our own reading of sample tables and index segments.** What they do not explain is taken whole | |
| Fields that programs disagree on | Detect the program | XML does not name it |
| | **Keep every reading.** A reversed clip costs two or three times its bytes | |

The disagreements are where a reversed or retimed clip starts, which rate an XML's points count in, and whether a subclip's count from its file.
They came from public exports and bug reports. No editor was run. Exports from Premiere and Hiero, and files written by OpenTimelineIO's library, were read while building it.

## Measured

`rushes lab bench cut --picture 1280x720`: one shot of 4 s from a clip of 80 s, generated with noise. One run each, with a debug build on a shared machine.
They are the kernel's counts of the uplink's bytes, over a twentieth of what the clip took to upload. Each then rendered offline to the same checksums.

| Format | Used, MB | Pulled over used |
|---|---|---|
| DPX, 480x270 | 36 | 1.00 |
| DNxHR in MXF | 27 | 1.06 |
| DNxHR in OP-Atom | 27 | 1.08 |
| ProRes in MOV | 84 | 1.12 |
| H.264 in MP4 | 45 | 1.28 |
| MPEG-2 in MXF | 25 | 1.38 |

The excess is fixed for each shot or clip: the first frames, the run-up from a key frame, and blocks at the edges. Long-GOP MXF adds a block or two for each partition,
since ffmpeg visits them all. So shorter shots and lower bit rates miss the goal by more.

## Wrong guesses

Five formats rendered offline at the first attempt, which proved little: blocks of up to a MiB hid the faults. So ffmpeg was run with every read outside
the chosen pages failing, on 15 movies at 12 starts each. 15 of those 180 renders were wrong, and none after the first three changes below.

| Guess | What happened | Now |
|---|---|---|
| Sound is needed from the key frame's time | ffmpeg seeks it to when that frame is decoded, which is earlier. Ten H.264 renders were empty | A few frames more |
| A shot ends with the frame that shows at its end | One that starts inside a frame ends a frame late. Four at 23.976 lost their last | One frame more |
| A seek skips | A short one reads through. One render of sound was empty | Short gaps are filled |
| A read that runs into an absent block comes back short | On the mount it can fail whole. In the benchmark, 32 KiB at a partition did, and ffmpeg lost the index | 64 KiB more after each range |

ffmpeg also reads about 16 frames past a shot, and up to 5 MB at the start of an MXF. Keeping those would cost a third of a two-second shot. Its output is the same without them, so they are left out.

A warm order's new field was first put in the middle. The hub stores rows by position, so no stored order could be read until it was moved.

## Limits

- A program that reads more than 64 KiB at once may fail near the end of a shot with no handles.
- In the first seconds of an outage, a read of an absent frame can wait 30 s before it fails.
- The parsers have had seeded mutations, 800,000 of them for movies, and no run guided by coverage.
