# Sharing the uplink

## The problem

The uplink must be full, or the crowd misses the floor. Its queue must be short, or a bystander's
small file waits behind the crowd, and a late ping makes the store look dead. Eighty keepers each
have their own TCP connection, so no single congestion controller sees the whole.

The store does, so it grants pieces of blocks by priority within one window for each office. With no
added round trip the first version met the goal at once (`baseline.md`). Everything below is about
long links, and took far longer than the rest of the read path.

## Long links in the lab

16 machines, 1 GiB, 1 Gbit/s, 80 ms; one plain stream takes 9.8 s. Single runs, on quiet virtual
machines. From the second row on there is one reader, so that only the uplink is at work.

| Version | Seconds | What the trace of the window showed |
|---|---|---|
| One connection a machine, window grown on the kernel's round trip, 56 MiB read ahead (`baseline`) | 18.2 | |
| Several connections; bytes limited to what each can send; 74 MiB read ahead | 18.2 | The link idle for 1 to 2 s at a time, with three transfers left, all on connections that had lost packets. Then 24 MB granted at once, and more loss |
| Paced at the measured rate; 350 MiB read ahead, the far part into the disk cache | 11.4 | Rate overestimated up to twofold: after a loss, a round trip's deliveries are reported at once |
| Rate sampled over four round trips | 10.3 to 10.8 | Full link after 1.2 s |

The same last version under CUBIC instead of BBR took 12.5 s: its idle connections restart slowly.

Not built: one gateway machine for each office, pulling over one connection as the floor does. Stock
socket buffers hold one connection to about 290 Mbit/s at 80 ms, and the gateway would upload the
sequence once more than everyone else.

## Then 80 real machines broke it three times

200 Mbit/s, 20 ms, 256 MiB; one plain stream takes 11.03 s.

| Version | Result | Cause |
|---|---|---|
| `1145e29` | 33.9 s | The delay was added after the connections had opened. The kernel's minimum stayed at 1 ms, so the route read as a standing queue and the office yielded for ever. With fresh connections: 14.0 and 11.7 s |
| `7dccefb`: delay that outlasts a fall in throughput is somebody else's | 79 of 80 readers got EIO | Throughput also falls when the office's own packets are lost. Each loss raised the allowance for foreign delay, and the store sent over twice what the link carried. Pings were lost, so the store looked dead |
| `c6c6366`: window capped at twice the measured rate | 27 to 77 got EIO | Wrong guess: a deep buffer and a runaway window |
| A silent transfer gives up its share only if overtaken | 2 and 59 got EIO | A second wrong guess, though the feedback loop that it closes is real |
| Foreign delay judged only while the office is idle; a retransmission counts as a queue | 13.9, 11.1, 11.0 s | The first run has cold connections, whose receivers' windows are tiny |
| `b47d24e`: the receiver's window limits a connection's share too | 11.1 s, cold | |

The sender's byte counter and `ss -ti` showed the retransmissions in one look. Two rounds were lost by
reasoning from the code before looking. The model link in the unit tests never drops a packet, so it
passed every one of the broken versions.

## Losing readers

With two readers killed and two frozen, the same 80 machines took 1.142, 1.228 and 1.066 floors. The
guess was that keepers were slow to take over. They were not: a trace of every grant and delivery
(`RUSHES_LOG=rushes_store::uplink=trace`) showed a hundred pulls waiting while the link stood idle.

- A frozen machine held the whole window for 250 to 500 ms, and again for each further block.
- The rate sample that spanned the silence halved the estimate, which then grew by 8% a sample. One
  freeze took the link from 25 MB/s to 8, and it needed 3 s to come back.

Now silence is judged after 30 ms and two round trips, and stops the whole connection, and the rate falls
only to the best of the last three samples (`9905fbb`). The same faults then gave 1.018, 1.020, 1.006 and
1.011. Each freeze still costs about 100 ms of link. Capping one machine at half the window would hide that
too, but every block would arrive in twice the time; it was not built.

A machine with a very slow port did the same harm another way. Its own round trip of 0.9 s set how long
the store waited for it, and the link idled for 1.1 s. The R7 test caught this in 5 runs of 15 on a busy
machine, and in none of 12 after `5764feb`, which judges every machine by the office's round trip.

## Other traffic, and a lossy line

Aiming at a fixed delay hands the link to any download that keeps the queue longer. Two ways out:

- Drain the office's own bytes now and then, and call the delay that remains foreign. Not built: a wrong
  reading raises the allowance, which is how `7dccefb` failed.
- Aim at a fixed number of the office's own bytes in the queue, 15 ms of the link's best rate, as FAST TCP
  does. Chosen: it needs no judgement of whose delay is whose.

`bench crowd --case file+download` starts a plain stream of the same size beside the crowd. The link then has
two copies to carry, so a fair share gives about 1.8. With 16 readers at 250 Mbit/s, on 8-core machines:

| Round trip | Crowd, before | Crowd, after | The download, before | after |
|---|---|---|---|---|
| none | 1.67 | 1.27 | 1.81 | 1.80 |
| 20 ms | 2.30 | 1.91, 1.70 | 1.23 | 1.44, 1.72 |

Any retransmission used to count as a full queue. Now loss is a share, and 2% counts as a queue at its
target. On the 80 machines at 80 ms, with 1% of packets dropped each way, a cold movie took 1.062 floors
and frames 1.020. The old controller was not run there.

What is left: a link that has really become slower looks like a shared one, so its queue is longer than
15 ms, by at most twelve times, until the store restarts.

## A crowd beside an upload

Acknowledgements of pulls wait behind the office's own uploads, so the pulls yielded: a crowd beside
a store-first 1 GiB save took 1.77 floors (`bench handoff --crowd`). Pulls now discount the queue that
the uploads in flight must be making. At 512 MiB, one run on a busy machine: 1.03 floors, and the save
took 9.0 s where the link needs 4.5. Uploads make no such allowance, because two directions that each
made room for the other would lengthen both queues without end. A one-way delay would serve both.

Having pulls allow only for the part of the uploads' queue beyond the common target was tried, and not
committed: the save took 13.8 s instead of 14.3, and the crowd 1.12 floors instead of 1.04 (256 MiB each,
250 Mbit/s, one run).
