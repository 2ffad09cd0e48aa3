# Due times

## The problem

The store served "a waiting program first", and then read-ahead in order of arrival. In a busy room everybody
waits, so that decided nothing. With `8cbe9d0`, a scrub to an 8 MB frame beside seven loaders took 1.7 s where
the link needs 0.07: only the block being read was urgent, and the rest queued behind every loader's window.

## What a fetch says

A fetch is due **now** (a seek or a first frame), **by** a time (a player), or at a fair **share** (a program
that reads flat out). Saves, pins, repair and warming follow. A time crosses the network as the time left, so
no clock is trusted.

"Now" is a class and not a time, because players that are already late would otherwise go before a seek.
A class leaves a part for each later one that waits: a sixteenth for players, shares and saves, a 64th for
pins and repair, and a 256th for warming.

Beside one first frame of 72 MiB, four loaders got a MiB each. That is exactly their sixteenth, so the order was
right, but nothing ended it: frames copied in no order are all "first". Now only a frame's first 52 MiB are due
now, and once that class is 64 MiB ahead of the rest it is held to a part of the link ([five ninths](overload.md)). The same test then showed a worse
fault. One stall of 4 ms made a loader a player that had fallen behind, for five seconds. In one trace, a crowd of
16 went as players from start to end. That grace now takes 0.1 s of recent rest.

A small file that read-ahead had guessed at kept a loader's class even once its program waited, and so stood behind
every player. It is now due at once.

## Fair share

Three ways were weighed on paper, and the last was built.

- **The store takes turns among those who ask.** A block that 80 people want is pulled once, for whoever
  asked first. One sequence would be dealt among 80 queues at random and arrive out of order, unless keepers
  passed every asker on.
- **Each reader turns its share into times.** Times merge well: take the least. But the share is unknown when it
  matters, at a start. If it is guessed low, a newcomer's whole window goes first.
- **A reader says how many bytes it lacks before this block.** The store keeps a clock that counts bytes for
  each reader, and places the block that far ahead of it, as in self-clocked fair queueing. That needs no
  identity and no rate, and merges by taking the least. In the unit test, readers with windows from 4 to 300 MiB
  get equal turns, whenever they began.

The same order admits reads from the bucket, where a plain semaphore would have undone it, and a machine's
requests to its peers. The number falls as a program reads on. Telling the keeper at each halving would cost
about five messages a block, so only a leap is told.

## The order was not the whole wait

Both of these showed in the store's trace (`RUSHES_LOG=rushes_store::uplink=trace`), and in no model.

**BBR pauses.** Three connections of four had a window of 11,584 bytes for 250 ms. Every ten seconds, BBR holds a
busy connection to four packets to measure the empty path. The schedule keeps the queue short anyway, so a
socket now restarts BBR every four seconds, which keeps its window. It does not while the round trip is
far over its minimum: BBR must then measure, or its window would be too small for the path. Reno in place of
BBR was not built, since it starts slowly after every idle spell.

**Cold connections.** A machine opened another connection whenever eight pulls were open, and in a busy room a
hundred are always queued. A block that was due next then crept over a new connection for 330 ms, while
later ones passed it. Opening by the rate received still left one such block in a run, at 260 ms. Now a connection is also primed before
any pull uses it. That took a lone reader at 80 ms from 1.08 floors to 2.5, as its whole window queued on the first
connection. So queued pulls now move once another is ready, which gave 1.23 for a first read of 512 MiB. Letting the store choose a connection for each piece would be better still, but changes
what a lost connection means, and was not built.

Priming with 1 MiB in place of 256 KiB showed no gain: 0.70 s against 0.54 s for the longest wait, one run
each on a saturated machine. It was not kept.

**A lone reader at 80 ms.** 512 MiB at 1 Gbit/s, one run each at a load of 60 to 85:

| | Over the floor | Uplink bytes | The trace |
|---|---|---|---|
| `8cbe9d0` | 1.06 | 1.002 | |
| Primed connections, and moving | 1.24 | 1.019 | |
| Priming begins once 48 pulls are queued | 1.23 | 1.014 | The guess that it began too late was wrong. The first connection had been granted 12 MB, where its send buffer carries 3 a round trip. That filled the window, and the padding waited for up to a second |
| Grants bounded by the buffer; the head of a queue stays put | 1.15 | 1.006 | The link is full after 1.9 s, where it took 2.6 |

Read-ahead opened 0.5 s in, and the other connections then needed a handshake and a slow start. Later, on eight idle cores
unless a load is given:

| | Over the floor | The trace |
|---|---|---|
| `8cbe9d0` | 1.069 | |
| Before | 1.116 | Nothing past the first 3 MiB was asked for until the first MiB had come |
| A stream counts as cold while its first read still waits | 1.113 | No change. Its pace was taken from the 4 KiB that had been served, which gave it a lead of 4 MB |
| A stream that has yet to rest has no pace; one full connection opens all five | 1.052 at a load of 113; 1.076 at 190; 1.065 | The link is full after 1.3 s, where it took 1.8 |

In between it went back to 1.097. Priming had been made to wait for a large block, so that a burst of small files would not
start it, and the last block before a stream's first burst is its index. It now goes by how far the reader is behind.

## Figures so far

Single runs of `bench morning`, seed 1, on a machine that other work had saturated. `8cbe9d0` ran at full length and
the rest at half or less.

| | `8cbe9d0` | 1 Gbit/s | Both links at a quarter, where the goals in seconds are four times as long |
|---|---|---|---|
| Scrub or first frame, p99 | 1.70 s | 0.54 s | 1.09 s |
| Seek in a timeline, p99; late frames | 0.48 s; 51 | 0.13 s; 0 | |
| Different starts: over the floor; wait over the fair share | 1.08; 7.3 | 1.28; 8.1 | 1.04; 3.3 |

A plain crowd of 16 on the slowed links took 1.02 and 1.08 floors, and 8 readers at 80 ms under a default of Reno 1.03.
A bucket that takes 50 ms, and 2 s for one read in a hundred, gave 0.89 and 0.93 of the link for 512 MiB, and 0.74 for 256.

## Whose queue is it?

Under load, a slower link, a longer route and somebody's download look alike. When the window rests on such a
guess, the store now pauses for as long as the queue and times one packet, twice, every five seconds at most.
An earlier reading of foreign delay had flooded a link (`sharing-the-uplink.md`), so the lesser of the pair counts, it is
capped at 100 ms, and the next pair replaces it. On the model link only:

| | Without | With |
|---|---|---|
| The route grows by 60 ms: share of the link | 0.26 to 0.29 | 0.91 to 0.94 |
| The link falls to a quarter: queue | 59 to 63 ms | 15 to 23 ms |
| A download keeps 40 ms queued: share of the link | 0.28 to 0.31 | 0.41 to 0.46 |

## An upload beside a crowd

The guess was that uploads took the pulls' queue for their own. Allowing for it changed nothing. The trace showed pulls
allowing for up to 100 ms of uploads that were stuck in sockets, and so filling the link until it dropped packets.
Now each direction allows for the other's target, and no more. 128 MiB each way at 250 Mbit/s and 20 ms, where
the link needs 4.5 s; four runs each, at a load of 70 to 280 on 32 cores:

| | Archived after, s | Crowd, over the floor |
|---|---|---|
| Only pulls allow, without that bound | 7.7 to 9.7 | 1.06 to 1.10 |
| Uploads allow too | 8.4 to 8.9 | 1.01 to 1.13 |
| Both allow, bounded: chosen | 6.5 to 8.0 | 1.09 to 1.13 |

## A 10 Gbit/s uplink

Four readers of 2 GiB took 2.1 floors on a half-busy machine, before the two changes to connections. The link
needed 0.8 s to reach its rate: 0.25 s in BBR's pause, 0.1 s on new connections, and the rest in the ramp from 40 MB/s.
After that no pull was waiting at the store. The readers were the limit, at 4.9 CPU seconds for each GB, with
ports no faster than the uplink. A quicker ramp would save about 0.2 s, but overflows a slow link, and was not built.

With no added round trip, on a machine that was 99% busy, it took 2.8 floors and `8cbe9d0` took 3.1, one run each. So **the goal is
not shown**. After 0.2 s the store had no pull waiting, and the queue was 1 to 3 ms. At 2.5 CPU seconds a GB, four readers at the link's
rate need 12 cores and the store 2 more. It needs an idle machine, or separate ones.

## The standing rows

At `9d5a544`, 16 readers, one run each, on a machine that other work kept 100% busy (load 100 to 190). All but the
bystander's are 192 MiB at 250 Mbit/s. Uplink bytes were 1.004 copies at most.

| | Over the floor | First byte, s |
|---|---|---|
| `file`; `frames`; `frames+staggered` | 1.059; 1.010; 1.039 | 0.07; 0.07; 0.10 |
| `file`, with caches of a quarter | 1.071 | 0.11 |
| `file`; `frames`, at 80 ms | 1.043; 0.951 | 0.29; 0.18 |
| `file` at 80 ms, under a default of Reno | 1.030 | 0.28 |
| Real pictures | 0.508 | 0.04 |

The bystander's p99 in ms, for 512 MiB at 1 Gbit/s and 20 ms, where the goal is 140. It follows the load more than the code:

| Load | Code | Small file | Seek |
|---|---|---|---|
| 70 | `8cbe9d0` | 152 | 165 |
| 85 | Before small files were due at once | 139 | 191 |
| 100 | `9d5a544` | 85 | 143 |
| 190 | `9d5a544`; the crowd took 3.0 floors | 274 | 264 |
| 205, side by side | `9d5a544`; 2.8 floors | 1,762 | 1,550 |
| | `8cbe9d0`; 2.8 floors | 695 | 886 |

The slowest seek in the one trace that was read was the first. It needs a listing, a root and a block while the crowd is starting.
One thing in the traces is not mended: a connection opened under load reports a least round trip 7 or 8 ms too long, which hides as much queue. On a full
processor, some of a crowd's loaders are also still taken for players.

## A scrub, traced

The store's trace and the readers' (`RUSHES_LOG=rushes_store::uplink=trace,rushes_reader=trace`) were laid side by side, in
steps of 50 ms. A scrub took 145 ms: 26 to 68 for the root, and the rest for data that needs 67 and a round trip. A first
frame added three listings. Two faults were the store's.

**Making way did nothing.** It shrank the window by a third, but the window was twice what was in flight. The pace sets
the queue, and that still aimed at 15 ms. Now the pace aims at 6 ms, and for a second after each seek, since
draining takes a tenth of a second and people seek again. The root takes 27 to 36 ms, and the link stays full.

- Shrinking the window's floor too cost 5% of the link on a busy machine, where deliveries are reported late.
- So did making way in a room where seeks queue for each other. It is now done only when none is left waiting.
- At 80 ms a target of 6 ms swung to nothing and back, and the model link fell to 0.967. It is an eighth of the round trip at least.
- Removing the old shrinking altogether let a crowd's first window overfill a 250 Mbit/s link, and a bystander's first seek took 325 ms
  against 193. It stays until the link has been full. At 1 Gbit/s that seek takes 108 to 124 ms, against 127 to 152 before.

**The store stopped sending whenever somebody began to stream.** It read and hashed up to 192 blocks at once, each on a
thread of its own, and for 40 to 60 ms nothing was granted or heard. It now begins four reads at a time, in the order that they
are due. A read gives up its place after 2 ms, so a slow bucket is still asked for many at once.

Smaller things: any block of a first frame could be rushed, so its last sometimes went before its first. And a jump
that landed within 128 frames of a chance stride passed for play.

The hub now also offers the small folders below a cold one, which saves a listing. On eight idle cores, the slowest scrub or first
frame took 299 and 345 ms before. After, on seven runs of fresh seeds, it took 236 to 271, with the median scrub at 92 to 132.
What is left is a first frame that meets a scrub: two frames of link, two listings and a root.

## Different starts, traced

The goal is a longest wait of two fair shares: 134 ms for eight readers at 1 Gbit/s. It is **missed**. The waits over 140 ms were of three kinds.

| | Was, ms | Cause | Now |
|---|---|---|---|
| The second frame | 180 to 270 | The store's pause, above. And a new stream's trial as a player covered the next 8 MiB however much it had read | 120 to 160 |
| Going round to the first frame | 140 to 200, for the others | It was a scrub, and went before everyone | The stream goes on |
| The first MiB | 330 to 390 | Below | 270 to 330 |

In fair shares, it was 5.0 to 5.9 and is 4.0 to 5.0. At 500 Mbit/s, where the round trips count for half, it is 2.7 to 3.3.

**The first MiB cannot make it.** The wait includes `open`, so it needs a listing, a root and a request in turn: 64 ms.
Eight readers' first MiB then need 70 ms of the link, which is the goal already. Blocks are cut by content, so that MiB lies in up to 2 MiB of
them. With a perfect store it is about 2.6 shares. The lab adds a second listing, and a store that has never seen the link: it starts at
40 MB/s, and is at the full rate after 0.2 s.

Measuring the link with padding when an office first connects would save about 0.1 s of that, once in a store's life. It was not
built: it costs 16 MiB that nobody asked for. Starting faster was not tried again, as it overfills a slower link.
What would close the rest is a listing that carries its frames' roots, and blocks of half the size.

Later reads wait 120 to 185 ms at worst, and the bound for a perfect order is near that: one MiB may need two blocks, and so two rounds.

**The slowest reader** took 1.07 floors on 32 cores that were a third busy, and on eight with both links halved. At the full rate, eight
cores gave 1.13 to 1.20, as they did before. In the traces the link finishes first, and the rest is each reader reading and checking what
it has gleaned, at 5 to 8 CPU seconds a GB.
