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

## A seek beside a crowd

A seek took up to 200 ms where its block needs 34, and 130 ms where it needs 8. The reckoning had been that
it waits once in the queue. The trace showed the whole block granted at once, and delivered 70 ms later at
1 Gbit/s. That fits a keeper's connection, idle between blocks, which TCP starts slowly again: seven round trips for
a MiB, each through the crowd's queue. That queue was nearer 30 ms than 15, because a connection that is seldom
used reports it late. The first seek also needs the folder's listing and the file's root.

So the crowd now makes way: its window shrinks to leave 3 ms of queue. Lowering the target for good was not
tried, since it also covers the time that busy machines take to answer. Beside 80 readers at 250 Mbit/s, three
alternating runs on an idle machine, slowest seek in ms:

| `55cb1c2` | Making way until the waiting block is delivered |
|---|---|
| 167, 182, 204 | 130, 155, 150 |

The queue was refilling between the root and the block. Now the crowd makes way for 150 ms after each waiting
grant (`a1eb1f0`); [earlier-figures.md](earlier-figures.md) has the result. The first version also stopped the
window growing meanwhile. With a bystander who never stops, a long link's rate might then never have been found, so
that was taken out, and the model link has such a bystander.

## Cold connections

At 80 ms a crowd took 1.05 to 1.14 floors on cold connections and 0.99 on used ones. The trace had three losses: half
a second at the start, while sixty connections began slowly together; an overflow when they all opened; and 0.4 s at
the end, where the last blocks still fell to connections that had hardly been used. So a machine now fetches some
padding when it connects, at the lowest priority (`8b6b1e4`).

80 keepers, 256 MiB of frames, 250 Mbit/s. One reader on a busy machine, and the floor is 9.62 s; or 80 on an idle one.

| Priming | One reader, s | 80 readers, over the floor |
|---|---|---|
| None | 10.39 | 1.052, 1.092, 1.057 |
| 1 MiB, all machines at once | 9.90 | 1.121, 1.161, 1.177 |
| 256 KiB, all at once | 9.93 | |
| 512 KiB, six at a time | 9.97 | |
| 256 KiB, eight at a time: chosen | 9.84; later 9.71 to 10.19 in six runs | See [earlier-figures.md](earlier-figures.md) |

The first version looked good with one reader and was **worse than nothing** with 80. Its trace ended with a second
of idle link, while three connections moved 1 MB/s. Eighty machines primed together had each had a small share
of the link, and BBR evidently kept that as the path's rate. The smaller amount ends before BBR can conclude anything.

Is it only good for a benchmark, which reads seconds after it connects? Under BBR, no. With a movie and one reader,
the first byte took 0.28 s after four minutes of idleness and 0.30 s after an hour, against 0.42 s unprimed. The whole read
took 9.84, 10.00 and 9.85 s, against 10.21. CUBIC was not measured,
because the test machine does not allow it inside a namespace. By default Linux shrinks an idle CUBIC connection's
window, so little of the gain should be expected there.

The overflow at the start remains, and costs 1 to 3 MB sent twice. Growing the window only while half of it is in
use did not help: 9.68 to 10.38 s in six runs, against 9.71 to 10.19. It was not kept.

On separate machines at 80 ms with 1% loss, 72 readers of a store that had just restarted took 1.118 floors for a movie
and 1.096 for frames. Before these changes, 80 readers of a store that had been running took 1.062 and 1.020. The two
are not like for like, and the difference was not traced, so a cost of priming on a lossy line is not ruled out.

## A route that lengthens

On 16 real machines, the round trip was raised from 20 to 80 ms under a running store, with 1% loss. One run each:

| Store | Over the floor |
|---|---|
| `55cb1c2` | 2.96 |
| With making way and priming | 2.3 for a movie, 4.0 for frames |
| `b23361d`, after 45 s of idleness | 2.02 |
| Restarted after the change | 1.13 |

The kernel keeps a connection's least round trip for five minutes, and `ss` showed one at 79 ms among others at 20. The
allowance for foreign delay was the least excess over any connection's own minimum, so that one erased it, and the
rest showed 60 ms of queue. `b23361d` remembers the idle round trip itself. That mends the model and only part of
the real case; the rest was not traced.

## Starved machines

On an overloaded test machine, a crowd pulled 2 to 3 copies, and the changes above were suspected. On eight idle cores, 48 readers
at 80 ms pulled 1.01 to 1.03 copies with or without them. Squeezed onto four, `55cb1c2` pulled 2.1 copies in one run and
gave a reader EIO in the other, when 25 machines took the store for dead; the new code pulled 1.5 and 2.3. The likely cause is
that a keeper with no processor for 400 ms looks dead, so another pulls its blocks.
