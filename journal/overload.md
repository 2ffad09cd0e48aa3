# When a room asks for more than the link has

## The problem

On 80 machines, an overloaded `mixed` room was [no better than with `8cbe9d0`](eighty-machines.md#who-should-wait-when-it-does-not-fit),
and its longest wait for a MiB was 9.9 s against 2.5. A model had suggested serving players first.

One machine of eight cores shows the same, and can be traced. Times there are twice those at 1 Gbit/s:

```sh
rushes lab bench morning --tmpfs --case mixed --people 48 --idle 0 --lose 0 --no-tools \
    --cache 320MiB --length 0.5 --uplink 500mbit --lan 5gbit --seed 14
```

## The long waits

Every read that waited over 4 s was a frame's root. Single runs of seed 14, each with the changes above it:

| | Longest wait, s | Late frames |
|---|---|---|
| `8cbe9d0`, twice | 2.5, 2.8 | 88, 121 |
| Before | 6.3 | 200 |
| Late players take turns by bytes, and not by times. Loaders are owed more, the more of them wait | 9.8 | 105 |
| A waiting player's block moves to the front of those turns | 9.0 | 79 |
| Ties go by arrival, and not by time | 8.1 | 54 |
| A block is as near as for any program that wants it, whatever the class (`7fe3120`) | 1.8 | 136 |

The first three were guesses at why the players' class was slow. They mended late frames: earliest first is the best order while all
can be on time, and the worst once they cannot, as one late player's whole window goes before everyone. But the roots were not
in that class. The next frame's root had been asked for as due now, 20 MB behind. When the program came to wait for it, "a player
needs it at once" ranked as later than that, and changed nothing. Meanwhile every seek that waited went to the front, so the class's clock stood still.

## Who gets what

Late frames; scrub p99; first frame p99; longest wait, in seconds. One run each. Two runs of `8cbe9d0` differed by a third in late frames.

| Seeks' part of the link | Seed 14 | Seed 15 | Seed 16 | Seed 17, run last |
|---|---|---|---|---|
| `8cbe9d0` | 88; 3.7; 3.7; 2.5 | 39; 4.2; 4.6; 1.0 | 474; 9.0; 8.7; 2.0 | 114; 4.0; 6.2; 2.2 |
| Half (`7fe3120`) | 136; 4.8; 9.8; 1.8 | 3; 4.3; 3.6; 1.7 | 103; 10.7; 12.7; 1.5 | |
| Half, and a waiting seek keeps its turn | 3; 3.9; 8.2; 2.0 | 0; 4.3; 3.6; 1.5 | 71; 10.2; 11.6; 1.7 | |
| The same, and a frame's bytes past 8 MiB count an eighth | 96; 6.6; 5.8; 2.4 | | | |
| Three fifths (`a8a8267`) | 211; 2.8; 7.3; 2.1 | 85; 2.8; 1.9; 1.5 | 197; 6.7; 8.7; 2.3 | 135; 1.2; 4.2; 2.4 |
| **Five ninths: chosen** | 93; 4.1; 9.2; 1.9 | 0; 3.4; 2.9; 1.3 | 192; 9.1; 9.7; 1.9 | 35; 1.3; 4.5; 2.5 |

In the last two rows a waiting seek keeps its turn too, and the test of who is a player is stricter.

There is still no free point. Three fifths has the quickest scrubs, but more late frames than `8cbe9d0` in three rooms of four. Five ninths
has under half its late frames in all, with scrubs and waits that are as good. Its slowest first frame is worse in two rooms.

- **Players first was worse for everyone**, against the model. Before the long waits were mended, leaving seeks a third or a
  quarter made scrubs take 7.5 to 11.8 s, and more frames late, not fewer: 93 against 54, and 155 against 79. A cut in a timeline is a seek too.
- **The slowest first frames are the largest**, 46 MB, which share equally with a dozen small scrubs. `8cbe9d0` served them nearly in order
  of asking. Letting large frames go faster (by counting an eighth) only moved the wait to the small ones, and was not kept.
- **Not mended:** a player whose first frame is large and late is never seen to rest, and gets a loader's share.

This has not been run again on 80 machines. A room that fits (twelve people at the full rate, seeds 303 and 304, with three fifths) had
no late frame with either build. Its scrub p99 was 0.35 and 0.54 s against 1.16 and 2.76 for `8cbe9d0`, and its longest wait 0.24 and 0.66 s against 0.39 and 0.38.

## A loader taken for a player

On a starved machine, a test's loader had the whole link for three seconds. Its waits for a processor between reads look like a player's rests.
The five seconds' grace now needs a stream to have rested longer than it waited, and the test no longer works between reads. Ten copies then
passed at a load of 125, and all ten failed at 197. With thirty copies at a load of 240, the store sent over 40 MiB as to a player in eleven.

A test that discounted those bytes (`b893a6d`)
was withdrawn, since it passed the very fault. The original runs with no other test beside it. The kernel knows whether a program slept or only queued for a
processor, and [that mended it](bugs/D38-starved-loader-taken-for-a-player.md).
