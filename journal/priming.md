# Filling a fast uplink from the start

## The problem

On 10 Gbit/s with 20 ms, a fresh store lost 0.5 to 0.65 s of the link's first second. The goal of 0.55 floors for 4 GiB allows 0.25.
The link holds 25 MB, and one connection carries 3 MB a round trip at most. A lone machine had five, each primed with 256 KiB.

The store's trace (`RUSHES_LOG=rushes_store::uplink=trace`) showed two waits. Five connections needed 0.2 s to leave slow start. They then held the link at
55% for another 0.35 s, while a ping fetched the count of twelve, and seven more were dialled and primed. The schedule's own ramp from 40 MB/s took only 75 ms.

## Options

- **Twelve connections with 2 MiB each, always.** A prototype. It costs a laptop on 20 Mbit/s ten seconds of its link each time that it connects.
- **A higher first rate.** It overfills slow links, and the rate was not the limit. Not built.
- **Padding in rounds that stop at the first sign of a limit.** Chosen. Each round is as long as all before it, which is what TCP's window then holds.
  The rounds stop at a queue of 5 ms, at one lost packet, once blocks are flowing, or when a connection has its share of 40 MiB for the office.
  A machine gets more than five connections only once 180 MB/s has made no queue. Spare stores and the hub get one round, as before.

## What each part gains

One reader of 1.5 GiB of noise, with a fresh store each time, on twelve cores of a busy machine. Builds took turns. The loss is counted over the first 0.8 s,
from before the reading program starts.

| | Padding, MB | Lost, s | Over the floor |
|---|---|---|---|
| `9b08aa06` | 1.4 | 0.66, 0.55, 0.51 | 1.69, 1.45, 1.67 |
| Rounds on five connections | 10.6 | 0.43, 0.46, 0.32 | 1.32, 1.49, 1.23 |
| And padding raises the schedule's trial rate, which opens twelve | 25.3 | 0.31, 0.28, 0.25 | 1.22, 1.22, 1.18 |
| The same, later, with 2 GiB and two threads | 25.3 | 0.42, 0.14, 0.34 | 1.24, 1.07, 1.18 |

The second row was a wrong guess: padding was expected to teach the schedule the link's rate. It is never backlogged, so the schedule learnt 65 MB/s.

At 1 Gbit/s the padding was 10.6 or 25.3 MB, and the loss 0.08 to 0.22 s in five runs, against 0.13 and 0.17. `bench crowd` reports it as
`uplink_bytes_before_reading`, and a store counts it in `rushes_store_padding_bytes_total`.

Two guards came with it. A burst of padding can make a queue before its rate has shown, so that no longer counts as a full link. And a stall of the store's
machine once passed for a full link at 571 MB/s, which took 0.7 s to undo at 15% a sample. A rate that rises with no queue now rises by 60%.

## Elsewhere

These builds lack the rise by 60%. All ran on the busy machine.

- **Eight readers of 384 MiB at 1 Gbit/s were a little slower:** 1.132, 1.119 and 1.131 floors, in turn with 1.104, 1.088 and 1.117. That is 0.08 s, and was not traced.
  A bystander's slowest seek took 122 to 140 ms, against 124 to 177. The padding was 24 to 43 MB, against 9.
- **One reader of 2 GiB from MinIO at 10 Gbit/s misses its 1.15.** Six runs took 1.22, 1.36, 1.62, 1.67, 1.69 and 6.26 floors, and one of `9b08aa06` took 1.49. One slow run's trace
  showed the schedule waiting for the bucket, and another the stall above. The worst had no trace. It needs an idle machine.
- **At 4 Mbit/s** two machines were sent one round on each of ten connections, as before, in 30 runs of 30.

## After ten idle minutes

Linux shrinks an idle connection's window only under a congestion control that has no `cong_control` of its own. BBR has one. It cuts the window only
once it has found the path full, and the pause after each round keeps it from finding that. Restarting BBR keeps the window, and paces by it.
The receiver's window never shrinks. So nothing is sent to keep a connection warm.

After 620 s, `ss -ti` showed all twelve with 1,155 to 1,269 packets, and the receivers' windows at 1.9 to 4.9 MB, as just after priming. The schedule's window was still 21.6 MB.
Two reads after such a rest lost 0.44 and 0.57 s, against 0.33 and 0.22 straight afterwards. All four ran among other work, with the store stalled for
25 ms at a time, so **they do not show that the rest is free.** The first round trips after it did deliver as much as without it.

Under CUBIC the sender's window is lost, and only the connections, the receivers' windows and the schedule's rate remain. That was not timed.
