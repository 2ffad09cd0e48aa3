# Buckets that neither work nor fail

The commits between 01544c6b and 197ce191 were folded into the latter, so the ids given here for them no longer resolve.

All figures here are from unoptimised builds on a shared machine, at a load of 25 to 95 on 32 cores.

## The problems

- Behind a 20 Mbit/s link, 01544c6b sent a 64 MiB file eight times in 214 s and never archived it. It hedged every late upload, and
  dropped the hedge after half a second. But a block fits in a socket's buffer, and the kernel sends it after the close.
- An object that had failed for 30 s in a bucket that was otherwise well counted as lost. So one throttled prefix was damage.
- To a reader every failure of the bucket was an outage. An object in cold storage held a read for 62 s, and ended `admin verify`.

## What is in flight

Each direction has a window: the bytes that cross in 2 s, plus what an empty request takes. It starts at 4 MiB, grows fourfold in a
round trip, and is set to the measured rate whenever a transfer overruns. Blocks enter in the order that they are due. The hub's
segments take room but never wait, and a request under 16 KiB is not counted. An upload that nobody waits for keeps its room until it
ends or is overtaken. A sender that offers a block again waits for the write under way, and one that leaves takes its queued blocks along.

The hard part was to tell a stalled upload from a slow one, since the S3 library shows no progress.

| An upload is hedged | Copies of 64 MiB at 20 Mbit/s; the link needs 27 s |
|---|---|
| When it is late (01544c6b) | 8, and not done after 214 s |
| When a later one has overtaken it (`e5392336`) | 1.1 in four runs, but 1.7 and 1.8 in two, in up to 49 s |
| When it has also had twice the time that everything in flight needs, and the link is not full (`2e516099`) | 1.1 in seven runs of seven, in 28 to 30 s |

The wrong guess was that TCP shares a link about evenly. Under BBR, uploads of one size that began together took 0.4 s and 24 s. Each
starved one freed its room and gained a rival. That is the likely cause of the two bad runs, which were not traced. The last row also
stopped a long upload that ends during a short one from passing for a fast link; its three changes were not timed apart. Packet headers
are 0.05 of each figure. The lab's proxy shares evenly, so the project's tests cannot show this: it took `tc tbf`. Cubic was not available.

Reads show progress, and really stop when dropped, so one is hedged once it is silent and overtaken. Over the same link they took 1.05
copies. While an upload filled it, a commit from another office took 0.07 to 0.26 s, and up to 0.8 s at 5 Mbit/s.

Set aside without timing:

| Option | Why not |
|---|---|
| A fixed bound | 16 MiB is a minute of a 2 Mbit/s link, and a quarter of what 10 Gbit/s needs at 50 ms |
| Never hedge an upload | One stalled request would hold a save for its whole timeout |
| An HTTP client of our own, with `TCP_INFO` and an abortive close | It would see and stop uploads exactly, but takes over TLS, proxies and pooling |

### A bucket that is slow to confirm blocks

With 3 s added to each block's PUT alone, every upload overran, and the window stayed at two blocks. After 75 s, 69 MiB of a 96 MiB save had
gone. A distant bucket that is slow on each connection would look the same. So the time that an upload takes with the window at its smallest
now counts as the bucket's own delay, until one is quicker. The save then took 41 s, in one run. The price is on links under about 10 Mbit/s,
whose queue grows by up to two blocks. A delay of over 8 s still keeps the window shut.

### The cost to a fast bucket

`rushes lab bench bucket --size 192MiB --rounds 1`, alternately, with a new store each time. Shares over 1 are noise in the measured floor.

| | Before | After |
|---|---|---|
| A read's share of the link, bucket near | 0.89, 0.99, 1.01 | 0.95, 0.79, 0.99 |
| The same at 50 ms | 1.03, 0.84, 0.88 | 1.18, 0.90, 0.92 |
| Copies read from the bucket at 50 ms | 1.22, 1.07, 1.06 | 1.00, 1.02, 1.02 |
| Seconds until a save is archived, near | 3.4, 4.1, 3.1 | 4.0, 3.4, 3.1 |
| The same at 50 ms | 5.6, 5.2, 4.4 | 6.2, 5.7, 4.2 |

The noise would hide a cost of a tenth. With the uploads' cautious rule applied to reads too, the share was 0.67 to 0.98 against 0.77
to 0.96, and lower in three pairs of six by over 0.1. That is why reads have their own.

## Four answers

A failure is refused, slow or unknown, by its HTTP status or errno, and travels as that. Damage is never inferred from one.
Verify passes over a block that it cannot read, and a version with both a loss and such a block is reported as damaged.

Two more repeats had to go before a read waited only once, for 30 s:

- One bad object makes whichever store is asked for it look unwell, so a request went back and forth between two, and ended as
  "unreachable". It now leaves a store that still answers only once.
- The office and the kernel each repeat a failed read. The store's client remembers the failure for 10 s, and gives a repeat half a second.
  Remembering it at the store would not have helped with two stores.

At first a refusal of blocks alone failed a read after 2 s. That is too soon for a policy that is being changed, so a read now waits 15 s,
except for cold storage. Expired keys were never affected: they fail the probe too, which makes an outage.

## Real providers

- **Keys.** The library falls back on a cloud's metadata address when it has no other source. It is therefore given only a source
  that the environment names whole. The container and machine providers are tested against stand-ins. The web identity and ECS ones are not.
- **Object Lock** needs a checksum on each write. SHA-256 costs nothing, as the signature needs it. But users have
  [reported](https://github.com/io7m-com/exfilac/issues/35) a provider that refused that header, where 01544c6b would not have sent it. `Content-MD5`
  would suit both, and the library cannot send it on a put. So a write that gets 400 or 501 is tried once in the other form, which is then kept.
- **Refused conditions** are treated as ignored ones: look, then put.

## What an independent test could not break

| Fault, one run each | Outcome |
|---|---|
| For 8 s, all requests are refused for their keys, or 70% or 40% of them | A read waited, and ended without error |
| The link hangs up for 1.8 s in every 2.5 s | A read, a save, a lock and a lock file all ended within 10 s. The 24 MiB save sent 91 MiB, as the proxy takes each upload whole before it hangs up |
| At 10 Mbit/s, 300 small files, then eight of 6 MiB at once | One copy, in 40.6 s. The link needs 40.3 s |

## What is left

- A read counts as 1 MiB until it ends. Many small files can open the window wide, and a burst of large blocks then shares a slow link.
- An office does not leave a store whose link is slow but moving.

## Chaos

No run broke a promise. The first two ran side by side as release builds, at a load that reached 275. The third was a debug build with six workstations.

| Seed | Bucket | Code | Time | Episodes | Faults |
|---|---|---|---|---|---|
| 710301 | S3 | `16dc43f4` | 1,868 s | 31 | 464 of 29 kinds |
| 710402 | A folder | `16dc43f4` | 1,853 s | 35 | 501 of 25 kinds |
| 710503 | S3 | With the fixes for refusals, slow confirmations and a hub that decides nothing | 410 s | 8 | 111 of 29 kinds |

There are 29 kinds, four of them only for S3.
