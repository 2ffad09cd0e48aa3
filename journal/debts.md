# Sharing the uplink by what each program owes

## The problem

The store ranked each block by a [guess at how its program reads](due-times.md), so one wrong guess cost the whole office. `cp -r` and
thread pools passed for seeks, and a player that fills a cache passed for a copy. A class's clock also stood still for blocks with nothing
before them, so files of one block starved the rest of a frame. The five rooms of `bench morning` hid this, because they read as the guesses
expected. In rooms where the seed chooses real programs, a scrub took up to 26 times as long as on an idle link.

## Two designs

**A debt for each workstation, at the store** (`856b3352`, "Try sharing the uplink by workstation at the store"). Whoever owes least goes next.
A block that several want is charged to whoever asked first, which deals one sequence among many queues.

**A debt for each program, at its workstation: chosen.** A program owes the link's time for what was pulled for it, and pays by resting. Its debt gives a
stride: 1 when it owes nothing, 4 for a newcomer, 16 at most, and 128 for programs named as copiers. A machine's streams divide one share. The store keeps
one stride-scheduled queue and nothing for each machine, a shared block takes its readers' least stride, and the gates at keepers and before the bucket have the
same order. Players' due times, trials, graces and the overload rule for late players were deleted.

One run each on a shared machine, at 1 Gbit/s and 20 ms, seed 1 unless given. The last four rooms had `--length 0.5`. Its load differed between runs, and was
highest for most of the last column.

| Slowest scrub over an idle link's; player late, s | 01544c6b | At the store | At the workstation |
|---|---|---|---|
| `strangers` | 1.8; 0 | 1.7; 0.07 | 2.4; 0 |
| `strangers`, seed 2 | 7.3; 0.18 | 2.7; 0 | 2.3; 0.24 |
| `strangers`, seed 3 | 8.6; 1.15 | 2.3; 0 | 2.0; 0.03 |
| `screening` | 2.8; 0.73 | 2.7; 0.23 | 1.8; 0.44 |
| `copies` | 2.7; 0 | 1.7; 0 | 1.8; 0 |
| Its last reader, s | 5.8 | 5.6 | **6.8** |
| `farm` | 7.4; 0 | 3.0; 0 | 2.2; 0 |
| `scrubbers` | 2.9; 0 | 3.3; 0 | 3.1; 0 |
| `latecomer` | 2.7; 0 | 2.6; 0 | 2.0; 0 |
| `overloaded` | 3.9; 2.84 | 3.0; 0.42 | 2.9; 0.96 |
| `loaders`, over the floor | 1.18 | **1.33** | 1.22, before the changes below |
| `scrub`: p99, ms | 187 | **349** | 184 |
| `timeline`: seek p99, ms | 89 | 109 | 139 |
| `spread`, over the floor | 1.10 | 1.12 | 1.16 |
| `mixed`: late frames; first frame p99, s | 45; 0.93 | 0; 1.02 | 0; 1.24 |

Eighty readers of one sequence at 100 Mbit/s took 1.035, 1.030 and 1.030 floors, with longest gaps of 0.24, **0.86** and 0.25 s.

[Alternate runs on fresh seeds](earlier-figures.md#rooms-of-unknown-programs), on a machine that ran only these rooms, did not show `timeline` or `spread` to be worse: 127 to 140 ms became
93 to 144, and 1.15 to 1.20 floors became 1.14 to 1.20. `scrub` went from 239 to 248 ms to 218 to 255. `mixed` was level in two seeds. In the third, with no late frame either way, its slowest scrub went from
2.0 to 6.1 times and its slowest first frame from 0.55 to 0.80 s. That is probably the price of the third change below.

## Each change by itself

| Change | Gain |
|---|---|
| Strides, and a transfer's own size counts | `farm`'s scrub from 7.4 to 3.2 |
| The clock does not run on to a far block that went early; idle streams of a file share too | `overloaded`'s mpv from 1.0 to 1.2 s late to 0.6 to 0.7 |
| Seeks get 20 MiB ahead, not 64; debts count twice as fast | `mixed` from 58 late frames to none. Its slowest first frame went from 0.59 to 1.24 s |
| A copy under way pulls the rest of its sequence on spare uplink | `farm`'s last reader from 6.95 to 6.16 s, in the same build as the row above |
| The ranges read of the last frame are read ahead, scaled by size | `layers` from 1.88 times its bytes to 1.13 |
| After short streaks, only roots are read ahead until a streak outlasts them | `steps` from 3.26 to 1.35. The stepper's session is 1 to 20% longer |
| Loaders in any order glean the whole sequence | With all the rest, a median of 1.19 floors became 1.15 |

## Wrong guesses, and what is left

- Gleaning was thought to be what kept loaders from the floor. Pools of eight threads or more do end with the link. One thread then has most of the sequence still to read
  from its own cache, which takes 0.5 to 1 s. No order of pulls helps all of them at once; faster local reads would.
- A player that fills a cache cannot be told from a loader that starts with it. In one trace mpv got more than its rate and was still late, most likely because it pauses once for a second of buffer.
- Beside copies, only a name tells them apart, so names lower a copier's standing. A copy then gets an eighth of a loader's share. Copies also end last, and one that waits for each file in turn may leave the link idle, which may be what `copies` shows.
- Processes of one name share a debt, or `xargs` would have no end of newcomers. So a program that loads and scrubs at once scrubs on a loader's share. Samba's processes each have their own.
- The one scrub of 5.2 times in ten fresh seeds was not traced. In other rooms the slowest was the first, among everybody's first frames.

## How it stands in release 1

Each block that is read ahead has a stride, which comes from its program's debt. A program's threads and streams divide their machine's one share.
A seek by a program that owes little is due now, though seeks are soon held to five ninths of the link. Other reads share it in inverse proportion to their strides.
Saves, pins, repair and warming follow, and each leaves a little for those after it. Reads from the bucket and from peers keep the same order.
