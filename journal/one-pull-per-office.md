# One pull per office

## The problem

Eighty readers behind one uplink must cost one copy of the sequence, whoever opens it first and
whoever dies meanwhile. Caches that each go to the origin take eighty times as long. One cache box
pulls once but is bound by its own port: 80 copies over a link ten times the uplink is 8 floors.

## Who pulls

A block's keeper does. What needed deciding was what happens when the keeper is silent. These were
weighed on paper; only the last was built.

- **Everyone goes to the store.** Simple, and one frozen keeper multiplies its share of the pulls
  by the size of the room.
- **An explicit takeover message** to the next in rank, with its own states on both sides. It is the
  next option with more code.
- **Every machine runs the same search, and asks only those ranked above it.** A machine that is
  asked for a block simply fetches it for itself. If those above it are silent to its own probes, it
  has nobody left to ask and pulls. Rendezvous hashing orders any two machines the same way for
  everyone, even when rosters differ, so asks cannot form a cycle.

A machine that has just become a keeper has an empty directory. Two ways to stop it pulling what the
office already has: keep each directory on three machines, or ask everybody while the slot is
unsettled. The first triples the announcements for ever and still fails when 300 machines start at
once. The second costs one small message a peer, for the few seconds after a change, and only for the
slots that moved. Chosen: `Attempt::Canvass`.

## How a reader tells slow from dead

There is no time limit on an `Ask`: a pull may rightly take minutes on a busy uplink. A waiting
reader probes the keeper instead, and the verdict is kept for each peer, not each request. So a frozen
machine delays the first block and not later ones. Silence has three thresholds, because being wrong
has three prices: 50 ms to hedge on the LAN (nearly free), 400 ms to allow a second pull (uplink
bytes), 1.2 s to give up (an error for the program).

Silence alone missed a very slow keeper. Its answer waited 1.7 s behind the rest of a block, whose bytes
kept arriving. So a probe's own answer is timed too. That can allow a second pull, but never ends a search,
because the slow machine may hold the only copy. And once one peer is late, the next two are probed at
once: two dead keepers in a row had cost 80 ms each.

A machine whose own cable is out would meet a new silent peer for every block until gossip had
dropped the whole office. It checks a dozen peers as soon as the store is in doubt, and fails reads
at once while nobody answers.

## Passing a block through the room

The first idea had the keeper hand out a whole tree at once, with readers waiting on parents that
did not have the block yet. A dead parent would stall its subtree, and hedges could form cycles. The
keeper names only machines that have confirmed the block, two transfers at a time each, and every
`Got` adds a source.

A wrong guess: that balancing uploads needs each reader to report its load. Reports would be a whole
read-ahead window stale, so all keepers would pick the same idle machine. Serving waiters in an order
drawn from the block's id, with a soft cap of three serves a block, needs no reports; the unit test
holds the busiest of 80 under 1.4 times the sequence.

Waiters must stay in the draw while the keeper pulls. Woken one by one afterwards, they would be
served in order of arrival, and the same machines tend to ask first.

## A header scan

A scan of 1,000 cold frames at 20 ms made 800 a second and used half the uplink. The guess was the
window. The store's trace showed no pull waiting, so the reader was the limit: 2.9 CPU seconds in all,
much of it replanning 128 frames ahead, twice for each frame and again for each root that arrived.
Following a long plan only every 6 ms (`647cfd4`) took the scan from 1.21 and 1.33 s to 0.94 and 0.89 s on
eight cores. A third of what remains is wake-ups: each frame costs an `Ask`, a `From`, a `Get`, the block and
a `Got`. A keeper that answered an `Ask` with a small block itself would save two of the five.
