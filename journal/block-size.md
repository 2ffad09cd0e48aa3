# Block size, and cuts by content

## The problem

A block is what is fetched, checked, passed on and shared between versions. Small blocks cost messages
and CPU; large ones make every seek and small edit move more. And fixed cuts share nothing once a
program shifts a file's bytes, as `ffmpeg -movflags +faststart` does.

## What was built

Commit `31517d5` has all four, through real mounts; `95ecd40` removes the losers.

- **Fixed blocks** of 256 KiB, 1 MiB and 4 MiB (`RUSHES_TRIAL_BLOCK_KIB`). Windows and queues were
  left as tuned for 1 MiB, which favours it.
- **Cuts by content** (`RUSHES_TRIAL_CUTS=content`): FastCDC, aiming at 1 MiB, from 256 KiB to 4 MiB.
  This is the simple form. It reads a save once more to find the cuts, on one core, and seals nothing
  while the program is still writing.

## What a new version adds

From `crates/format/examples/trial` at that commit, on files made with ffmpeg and Blender. Exact, in MB.

| Edit | 256 KiB | 1 MiB | 4 MiB | By content |
|---|---|---|---|---|
| 205 MB of ProRes, retitled | 0.1 | 0.4 | 3.5 | 0.4 |
| The same, given `+faststart` | 204.9 | 204.8 | 204.8 | 1.3 |
| The same, half a second trimmed from its head | 184.4 | 184.4 | 184.4 | 0.8 |
| The faststart movie, retitled | 204.9 | 204.8 | 204.8 | 1.0 |
| 35 MB of WAV, retitled | 34.6 | 34.6 | 34.6 | 1.2 |
| A Blender project (8.7 MB stored), with a cube added | 8.7 | 8.7 | 8.7 | 0.3 |
| Sealing the ProRes, CPU s/GB, range of three runs | 0.44 to 0.64 | 0.46 to 0.55 | 0.39 to 0.53 | 0.71 to 1.01 |

## Through mounts

On one 32-core machine that other work shared (load 28 to 190). Each cell has both of two
measurements. Bytes and memory are firm, CPU is a guide, and times are rough: "busy" is the whole
machine's. The crowds are `lab bench crowd --readers 80 --size 128MiB --tmpfs --rounds 2`.

| | 256 KiB | 1 MiB | 4 MiB | By content |
|---|---|---|---|---|
| **A movie; 100 Mbit/s uplink, 1 Gbit/s ports** | | | | not run |
| Slowest over the floor | 1.009, 1.033 | 1.013, 1.011 | 1.042, 1.035 | |
| Longest gap, s | 0.33, 0.34 | 0.34, 0.39 | 0.92, 0.78 | |
| CPU, s/GB read | 11.6, 9.4 | 6.8, 6.6 | 4.7, 5.2 | |
| Busy | 76%, 92% | 76%, 27% | 93%, 74% | |
| **A movie; 250 Mbit/s and 2.5 Gbit/s** | | | | |
| Slowest over the floor | 1.26, 1.85 | 1.26, 1.53 | 1.28, 1.21 | 1.24, 1.06 |
| Busiest upload over the size | 1.14, 1.18 | 1.25, 1.30 | 1.66, 1.48 | 1.41, 1.44 |
| Slowest first byte, ms | 40, 37 | 56, 31 | 61, 25 | 60, 27 |
| CPU, s/GB read | 6.8, 7.3 | 4.9, 5.1 | 4.2, 4.8 | 4.5, 4.8 |
| Peak memory, MiB | 62, 63 | 63, 65 | 80, 80 | 77, 80 |
| Busy | 84%, 87% | 97%, 99% | 86%, 83% | 100%, 99% |
| **Frames and a bystander; the same links** | | | | |
| Slowest over the floor | 2.29, 2.85 | 1.18, 1.17 | 1.44, 1.61 | 1.22, 1.27 |
| Uplink over one copy, with the bystander's bytes | 1.08, 1.07 | 1.18, 1.16 | 1.36, 1.37 | 1.19, 1.15 |
| Bystander's median seek, ms | 181, 234 | 58, 67 | 220, 283 | 71, 115 |
| Busy | 93%, 90% | 65%, 71% | 99%, 100% | 74%, 99% |
| **`lab bench single --size 512MiB --files 200`** | | | | |
| Write until archived, GB/s | 0.46, 0.47 | 0.75, 0.74 | 0.49, 0.68 | 0.23, 0.35 |
| Peak memory while writing, MiB | 53, 54 | 77, 77 | 178, 184 | 102, 101 |
| Cold read, GB/s | 0.84, 0.86 | 1.05, 1.07 | 0.59, 0.58 | 0.97, 1.19 |
| Cached read, CPU s/GB | 1.8, 1.8 | 1.3, 1.2 | 2.4, 2.0 | 1.2, 1.1 |
| Most moved by a cold 4 KiB read, MiB | 0.33 | 1.08 | 4.08 | 3.14 |

The times on the faster links say more about the machine than the blocks. The 256 KiB run met the
heaviest load, and its slow seeks are probably that.

So the same commit was run on 80 separate, otherwise idle machines: 256 MiB, a 200 Mbit/s uplink at 20 ms.
Each cell has a movie, frames and a second movie. Cuts by content have one run, because the test's script
stopped the store during the second.

| | 256 KiB | 1 MiB | 4 MiB | By content |
|---|---|---|---|---|
| Slowest over the floor | 1.006, 1.004, 0.997 | 1.024, 1.005, 0.996 | 1.053, 1.062, 1.089 | 1.027 |
| Longest gap, s | 0.25, 0.30, 0.23 | 0.41, 0.34, 0.23 | 0.68, 0.61, 1.01 | 0.53 |
| Busiest upload over the size | 1.23, 1.24, 1.23 | 1.41, 1.29, 1.28 | 1.54, 1.46, 1.46 | 1.29 |
| CPU, s/GB read | 11.5, 12.5, 12.1 | 8.7, 8.6, 8.6 | 7.0, 6.5, 7.5 | 6.8 |

## The choice: fixed blocks of 1 MiB

256 KiB shares uploads and serves seeks with fewer bytes, but costs about half as much CPU again for
every GB read, and did not finish a crowd clearly sooner. 4 MiB saves some CPU in a crowd, but doubles
its longest stall and a writer's memory, and a seek alone takes 134 ms of a 250 Mbit/s uplink.

Cuts by content are the close call. They read as well as fixed blocks, and after an edit that shifts
bytes they move under 4% of what fixed blocks do. But as built, every large save takes two to three
times as long to reach the store on a fast link, and the worst seek moves three times as much. New
renders and camera files, which Rushes is for, pay that and should share nothing either way.

On a slow uplink, a studio that often rewraps or trims movies would be better off with them. What
would change the choice is finding cuts as the program writes, so that blocks still move early, with
a lower ceiling on their size. That was not built. Readers accept any cutting, so it needs no new format.
