# A reader's memory

## The problem

A workstation has 44 MiB when idle, against a goal of 30, and about 175 while it streams, against 120. **Both goals are still missed.** This page says what holds the memory.
The figures are single runs of release builds on a very busy machine. They come from `/proc/PID/smaps`, and from a probe that logged each holder's bytes every 40 ms.

## Idle

Of 45 MiB, 7 are the workstation's own, and 38 are pages of the program and its libraries. The one binary has 70 MiB of code, and starting a mount maps 29 of them.

Unmapping those after the start would lower the figure at once. It was not done, since they would stay in the page cache and nothing would be freed.
A smaller program would close the gap: fewer code-generation units, or the lab and the console built for size. Neither was tried.

## Streaming

`rushes lab bench single --size 1GiB` read cold at 1.75 GB/s, with a peak of 187 MiB.

| MiB | |
|---|---|
| The program's pages | About 42 |
| Small records, and the gaps between them. Most is left from the 5,000 small files that the benchmark reads first | About 44 |
| Blocks that have arrived ahead of the program | 42 |
| Blocks that are opened ahead of it | 21 to 32 |
| Recent blocks, 16, and those that wait for the disk, up to 23. Most are among those that have arrived | |
| The heap for all those blocks, with its gaps and the openers' spare buffers | 101 |

So the blocks alone, with the program and an idle workstation's records, are 150 MiB. The goal needs a shorter lead at that rate, and [the lead is what gave the speed](cold-4k.md).

| Tried on the small records | Before the stream, MiB | At its peak |
|---|---|---|
| Nothing | 91 | 228, and 187 above |
| `malloc_trim` every two seconds | 87 | 171 |
| Four of the C library's arenas, not 16 | 81 | 182 |

The peak varies by more than either can save. Neither was kept: trimming [holds the allocator's lock](cost-of-a-crowd.md#memory-that-grew-with-every-crowd), and threads wait for fewer arenas.

Keeping fewer recent blocks while no peer asks for any was not built. In a stream they are the newest of the lead, which holds them anyway.

## A fast reader of frames

One cold reader of 2 GiB of DPX at 10 Gbit/s peaked at 206 MiB, though it was short of processors and so had less lead than on an idle machine. The heap for blocks had 93, of which 49 had arrived ahead of the program and 16 were recent.
The whole frames come on top. Nothing was cut here.

[D117](bugs/D117-two-hundred-streams-memory.md) has the one change that was made, for a disk that falls behind.
