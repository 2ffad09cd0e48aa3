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

## A shorter gap after a loss

A stand-in waited for 400 ms of silence because a wrong guess cost a copy. With the store arbitrating it need not be sure. Once a program
is waiting and the keeper has been silent for 50 ms, it sends a *relieving* pull, which the store takes only if another pull of that block is open.

`crowd --tmpfs --readers 16 --idle 44 --size 192MiB --uplink 200mbit --lan 2gbit --rtt 20ms --case file+churn`, debug build,
eight cores about 55% busy. The longest gap in seconds, by seed. Every run pulled 1.01 copies or less.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 0.37 | 0.68 | 0.64 | 0.37 | 0.52 | 0.21 | 0.63 | 0.68 |
| Always relieve | 0.39 | 0.36 | 0.38 | 0.24 | 0.16 | 0.24 | 0.40 | 0.29 |
| Only with no recent false alarm (kept) | | 0.29 | 0.40 | | | | 0.18 | 0.28 |

Always relieving was thought to be free, and was not. When both machines are starved, the first one's claim lapses and both are sent the block.
Behind a full switch the worst of 12 runs was 1.087, and 24 readers on two busy cores pulled 1.29 copies, against 1.08 and 1.15 before any of this work.
So a machine does not relieve within two seconds of having shunned a peer that then answered. The worst of 18 runs was then 1.054.

This does nothing for a block that the office already has. One run of `churn --machines 150 --percent 30 --for 60s --working-set 256MiB --cache 128MiB`
(debug build, eight cores 44% busy) had a longest such gap of 243 ms. In each of the four worst, read-ahead had asked a frozen or cut-off keeper and hedged only
550 to 800 ms later, and the next in rank then answered within 1 ms. A patient search probes at one tick of 300 ms and judges at the next. Judging 150 ms
after the probe should close it. That is not built: a hedge after 55 ms [made a busy office worse](nearness.md#losing-machines-in-a-large-office), so it needs measuring.

## What is left

- **Behind a full switch the figure is wider than in the first table:** median 1.025, and 1.053 to 1.062 at worst, in three later series of 18
  with and without relief. The load average was then twice as high, which was not traced. Nearly all that remains is pulls whose machine had
  given up on a holder after 400 ms or more, as it must.
- **Deep starvation.** Forty readers of 96 MiB on two cores, at 20 to 47 times the floor, pulled 2.4, 3.8 and 1.9 copies before and 2.2, 1.75 and 1.6 after.
  Their longest gaps rose, from 9 to 15 s to 16 to 21 s. A search that has been referred once insists, and a claim lapses after 300 ms however slow everyone is.
  Stretching both by how late the office's answers have lately been is the next thing to try.
- Two stores do not share what they have carried. An office uses one at a time, so this matters only as it moves.

## Traced again

On a machine with a load of 50 to 150, the three tests of the first section passed 49 runs of 49, eight of them at nice 8 on two cores.
`an_office_learns_its_switches_*` passed 13 of 13 on four cores or more, and failed 5 of 9 on those two, once on the uplink's copies. Its logs show three causes.

- **Groups drifted.** A survey that meets a briefly empty trunk finds 9 to 14 of the 16 machines. Two such findings confirmed each other, and
  replaced the true eight. A group that recurs exactly now stands against those that are only alike. In the failure logged since, it stayed at eight.
- **Fast ports were called slow,** for a second or two, at figures as low as 2 Mbit/s. Their copies are then passed over for far ones. The likely
  cause is a sample whose receiver was not running. Not fixed.
- **Nearly every ask was hedged,** 12,000 times in one crowd, because keepers waited over 50 ms for a processor. Not fixed.

So on those two cores it still failed 2 runs of 7. Later, at nice 6 and a load of 80 to 170, it failed 3 runs of 30 before the fixes of D37 and D38,
1 of 18 after them, and 3 of 12 with a part of them. All but one of those were on the trunk's crossings.

**Tried, and not kept:** four times the patience while a machine's own timers run over 40 ms late. On one core, three runs then passed on the uplink's
copies, which had been 1.2 to 1.8, and all failed on crossings instead. It would also make one hiccup lengthen the wait for a dead peer to 1.6 s.

Two other such tests were [D37](bugs/D37-slow-peers-waited-out-in-turn.md) and
[D38](bugs/D38-starved-loader-taken-for-a-player.md).
