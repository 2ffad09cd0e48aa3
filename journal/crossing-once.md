# Crossing the uplink once when machines are merely slow

## The problem

Three tests that count bytes failed now and then while the suite loaded the machine: readers behind a full switch
pulled 1.106 copies against a limit of 1.10, a crowd beside two slow ports 1.10, and a render went up 1.27 times against 1.25.

They were reproduced by running 6 to 12 copies of a test side by side on eight cores, in the debug build, with the store
logging every pull and grant. That is two to three times the suite's load. The extra copies had five sources.

| Source | How it showed |
|---|---|
| A replaced keeper's queued pulls went ahead | Its stand-in had the block in 0.2 s. Five seconds later, its port free again, the keeper was sent it too |
| Two holders uploaded one block, or one began again when a reader made it urgent | Read in the code, not traced; the fix removed both |
| A slow port was found out late | Healthy machines published 47 to 550 Mbit/s, so 50 looked usual. The slow ones kept slots into the first crowd |
| A starved program paused for 150 ms and lost its read-ahead | The same machine pulled the same block twice, 0.4 s apart. Whatever was on the uplink had been thrown away |
| The same, part of the way through a block | Left over once whole blocks were kept |

## Options

- **Longer timeouts before a keeper is replaced.** Lengthens the gap at every real death. Not built.
- **A stand-in tells the keeper to stop.** The message goes through the very port that is full. Not built.
- **The store refers a second pull to the machine that is pulling, which it then asks.** Asks could then form
  cycles, which only a timeout breaks. Not built.
- **The store arbitrates, and a second transfer waits at the store.** Built (`store/src/crossings.rs`). It sees both
  requests without any new message, so the usual path gains no round trip.

The claim on a block is taken at its first grant, not when it is asked for. A slow machine's backlog would otherwise hold
back blocks that it will not be sent for seconds. A claim lapses after 300 ms, before a silent keeper is replaced, so a real
loss waits no longer than it did.

A pull names the machines that it has given up on, and is not referred to them. But a machine whose own port is full gives up on
everyone. Its pulls also wait for seconds, so a doubt counts for one second only. A search follows one referral, and its next
pull insists: the store cannot know that a holder is slow to send.

The store names a holder when the last byte is acknowledged, which is just before the holder has verified it. A `Get` therefore
waits for a pull that is ending.

**Abandoned pulls.** Finishing every block that had begun would cost each seek half a block. So only a block that the store has
sent in full is finished, which costs nothing, and the first bytes of any other are kept for the next try.

## Measured

Copies on the uplink. Each row is one series of runs side by side.

| | Runs | Median | Worst | Failed |
|---|---|---|---|---|
| **Behind a full switch**, before | 24 | 1.06 | 1.105 | 3 |
| The store arbitrates | 24 | 1.02 | 1.031 | 0 |
| **A render going up**, before | 24 | 1.03 | 1.246 | 0 |
| The store arbitrates, and a hurried upload goes on | 24 | 1.008 | 1.073 | 0 |
| **Beside slow ports**, before (two crowds a run) | 30 | 1.004 | 1.118 | 2 |
| The store arbitrates | 30 | 1.004 | 1.151 | 3 |
| A port's figure is the best of three | 40 | 1.004 | 1.127 | 2 |
| And is tried again unless it is plainly fast | 40 | 1.004 | 1.108 | 1 |
| Blocks sent in full are kept | 40 | 1.03 | 1.061 | 0 |
| And the rest are resumed | 40 | 1.004 | 1.013 | 0 |

Two wrong guesses. The slow ports were blamed for the whole of their test's failures, but with both found out in the first
second it still pulled 1.07. Then the repeated pulls were taken for reconnections to a starved store, until its log showed that it had never been silent.

## A machine that has just started

`r5_a_machine_that_has_just_started…` failed in 2 runs of 336. The machine stopped waiting for its office at the first datagram, which named
only its sender, asked that one peer, and gave up. A search that fails in the first 1.5 s now looks again if the roster
grows. It then passed 720 runs of 720.

## Trunks

With four labs of 16 on eight cores, a block entered a switch up to 2.39 times, against a limit of 2. The guess was that switches
had been learnt wrongly. The logs showed them found exactly, again and again. Logging each transfer between switches showed two causes.

- A reader's `Ask` listed the peers that had lately been slow for it together with those that had failed it for this block, and the keeper
  named neither. On a busy processor the one neighbour with the block was often on that list, so a second copy crossed, and the trunk's
  queue made more peers slow. Such a peer is now named if it is on the reader's switch.
- Port samples went to any peer, and taking the best of three had made more of them. They now go to the machine's own switch first.

| | Runs | Median | Worst |
|---|---|---|---|
| Before | 32 | 1.30 | 2.15, and 2.39 in another series |
| A shunned neighbour is named | 16 | 1.47 | 1.81 |
| And samples stay off the trunk | 16 | 1.23 | 1.59 |
