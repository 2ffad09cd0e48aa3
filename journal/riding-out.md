# Riding out an outage

## The problem

A store that restarted in a tenth of a second gave every reader EIO, and SIGBUS to one that had mapped its
file. Four of 16 readers losing their cable for 2 s cost 2.7 to 4.3 copies on the uplink. In the new tests,
with two of eight readers affected, ports slowed to 20 Mbit/s for 5 s cost 1.87 copies, and three short
freezes 1.14.

## Where a read waits

Three places were weighed on paper.

- **In the store's client.** It cannot tell a player from an `open` that must fail at once, and a peer that
  comes back with the block would go unnoticed.
- **In the swarm's search.** One search serves every program and peer that wants the block, and only some of
  them may wait.
- **Round each read, in `reader`.** Chosen. Searches still fail fast, and the read tries again when the store
  is back, or every 250 ms for the sake of peers.

The 30 s run from the outage's start, not the read's. The kernel repeats a failed read-ahead as a plain read,
so a limit for each read would make a mapped file wait twice, and `find -exec cat` wait once for each file.

Nobody sees the moment of a cut: it is noticed 0.4 to 1 s later. So "was reading in the second before" is
"had a read answered in the two seconds before it was noticed". A first draft followed unbroken runs of reads,
and needed more state to say less. Time in which the workstation itself was frozen does not count as a pause.

Read-ahead kept its failed fetches, so after an outage the rest of the window would have been fetched one read
at a time. It now forgets them once a store serves.

## Why a blip multiplied pulls

Reading the code gave five causes. They were fixed together, so their shares were not measured.

1. **The machine that was cut off blamed everyone.** It passed over every keeper for 5 s, so on its return it
   pulled all that it read. Now a machine that finds that it was away (its timers stalled, or the store and all
   peers were silent together) forgets its verdicts, dials afresh and tells its peers, which forget theirs.
2. **Its gossip convicted healthy machines** after the same 1.5 s in which they convicted it. A round in which
   an accuser hears nobody now counts a fifth.
3. **A keeper and its stand-in both pulled.** The canvass asked only who *had* the block, and a crowd wants
   each block at the same moment. It now also finds who is pulling it or about to, and rank breaks the tie. A
   keeper that is canvassed about its own slot learns that it is being bypassed, and canvasses too.
4. **Silence counted as "no".** A canvass that over two thirds leave unanswered is repeated until the store has
   answered for 1.2 s, which shows that the cable is in. If most of a small office really dies at once, that
   is the price.
5. **A reader behind a slow port gave up on its sources,** and pulled through the same port. Three slow
   sources at once now mean that the fault is its own.

Two simpler designs were rejected on paper. Longer timeouts trade the stampede for a longer gap at every real
death. A canvass before every pull needs no notion of absence, but puts a round trip to the slowest of several
peers in front of every cold block, and of every frame in a header scan.

One case remains: a machine that passes over a slow keeper cannot wait for that keeper's pull, since it could
not get the bytes out of it. What was already on the uplink is pulled twice. What was only queued no longer is: see [crossing-once.md](crossing-once.md).

## When one fault follows another

A stream first remembered two times: its last answered read, and its last before the outage. That was wrong twice.

- The independent check cut the stores, and then the uplink. A read that had waited for seconds was answered by a peer, and
  the next one failed, because waiting had not counted as reading. It was mended with one more assignment.
- Chaos then cut the stores, and five seconds later a reader's cable. Losing the office dates the outage anew, to a moment
  0.7 s in the past. The stream had been playing from its peers, so neither of its two times lay just before that moment.

Both came from summing up the past against a date that was not yet known. A stream now keeps its last 32 spells of
reading, and is asked about whichever moment turns out to matter.

## Late is not no

Chaos slowed a reader's port to 20 Mbit/s and cut the uplink. Warmed footage that a neighbour had pinned gave EIO, twice in the first
five minutes. The port's queue holds 420 ms, so every answer was late. A canvass waits 400 ms and skips a peer that has been silent
for 50, and a machine that gets no reply to a ping in 700 ms believes that its cable is out. All three limits are right while the
store can stand in.

| Option | Why, or why not |
|---|---|
| Longer limits while the store is out | Every step of the search would need them, and each dead peer would delay every read that a prompt peer could serve |
| Ask the whole office again before failing | A room whose uplink is cut retries four times a second, so that is the square of the room in messages |
| **Ask only the peers that were late, last, and wait while they are heard** | Chosen. It costs nothing when nobody was late. A peer that has just died delays one failure by 1.2 s |

Only the last was built. Any bytes from a peer now also show that the cable is in.

## A cut after the hub has gone

A new open stops waiting once its machine has heard nobody for 2 s. Nothing counted those seconds: it took that long to give up on the hub.
Chaos took the hub away first and then a cable, and a player's next frame failed after 1.2 s.

Counting them in every case was tried first. An idle line to the store notices a cut up to 0.6 s late, so `status` said offline while a reopened
file still waited out its 30 s, and an old test went from a few seconds to 39. They are now counted only if an open has seen the hub gone while
others were heard. That misses a hub that goes in the moment between two opens.
