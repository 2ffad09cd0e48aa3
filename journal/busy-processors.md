# Busy processors start no flood

## The problem

Twenty-four render nodes on two cores each loaded 300 files of 2 KB, and each sent 23 times what it read. A quarter of them also took
their port for slow. With the timing of ports turned off they still sent 6 times as much.

There were three causes.

1. **Any late block raised a doubt,** and each doubt sent up to six samples of 512 KiB. The samples made more blocks late.
2. **A sample that showed nothing wiped the last figure.** The port then counted as not plainly fast, and was timed again and again, doubt or none.
3. **Fast readings were thrown away.** When the clock was slow and the kernel said fast, that was taken for a shaper's burst. So only the rare slow reading counted.

The third was found by logging every sample, on starved nodes with fast ports and on real slow ones:

| | The clock | Bytes acknowledged | The kernel's rate, MB/s |
|---|---|---|---|
| Starved: 47 of 50 samples | 0.5 to 144 ms | All | 2,000 to 9,700 |
| Starved: a peer that did not read in time | 81 ms | 46,336 | 1.8 |
| 50 Mbit/s: 23 of 24 | 67 to 81 ms | 390,000 to all | 2 to 6 |
| 50 Mbit/s: a burst | 80 ms | 260,640 | 40, and underfed |

## What was changed

- Only a block of 128 KiB or more raises a doubt. Eight doubts in a row are tested. A further test is earned by serving 60 MiB, or by 30 s.
- A test that shows nothing leaves the last figure standing.
- A sample that was wholly acknowledged is past any burst, so the kernel's fast figure for it is believed.
- **A keeper encloses a block of up to 32 KiB in its answer.** That is two messages in place of five, and no lease. An earlier release ignores the enclosure and asks as before, so the protocol keeps its number.

| On a loaded machine | Sent over read | Ports taken for slow |
|---|---|---|
| Before, 2 KB files | 23.7, 22.6 | 6 of 24 |
| With all but the third change | 1.9 | 0 |
| The same, with 40 files of 1 MB | 1.1 | 0 |
| With every change, 2 KB files, three runs | 1.5, 1.6, 1.7 | 0 |

The changes were not timed apart. The run with timing turned off bounds the first two: without the enclosure, about 6 would be left.

## Considered

- **Asking the kernel whether the receiver's window was the limit.** A slow port with a long queue fills that window too.
- **Believing no sample while the processors are busy.** A render node on a slow port would then never be found out.
- **Bundles of a folder's small files.** Each file has its own keeper, so a bundle needs a new unit of placement. The goal was met without.

A peer that stops reading can still give a low reading. It takes three such samples in a row, to the promptest peers, with no fast one among them.

## A storm of wrong verdicts

An office of 367 had 284 machines packed twelve to two cores. Once those cores filled, a healthy machine saw about 300 others given up a minute, where 18 had left, and the office never recovered.
We did not trace it. By the code, each machine that is wrongly given up dials its peers afresh and swaps lists of copies with them, which starves more.

So each machine now counts the verdicts that were overturned within 5 s. Beyond the first few, each makes it wait 1.5 s longer for the next, up to 9 s. The count halves in 30 s.
Suspects are still passed over, and repaired, at once.

In the simulated office of 40, half of which stall for up to 4 s at a time, a minute's rebirths fell from 146 to 18. **It has not been tried on the real storm,** and the model has no feedback.
A machine that is reborn still closes connections that were sound, which is the next thing to mend.
