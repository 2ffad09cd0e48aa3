# The queue is the overlay

## The problem

A workstation shows the hub's entries with its own undecided changes on top. The hub's side changes
underneath, and any change can be refused, merged or turned into a conflict. A day offline can queue
100,000 changes.

## Options

- **Replay the queue over the hub's entries** whenever either changes. It is plainly right, and
  quadratic: each of n verdicts replays the rest.
- **Keep a second tree, edited in place.** It is fast, but a refusal or a cancelled step must be
  undone by hand, in a way that differs for each operation.
- **Keep no overlay.** Index the queue by file and by name. A name shows what its last
  operation left there, or else the hub's entry. (At first this went by file id: see
  [a-save-belongs-to-a-name.md](a-save-belongs-to-a-name.md).) Chosen: taking an operation
  out, for whatever reason, leaves the view right.

The first two were not built. The same indexes give the sending order: an operation waits for the
previous one on its names, and for the making of its folder. One that cannot go is woken
by the single operation in its way, so nothing scans the queue. A chain goes in one batch.

Waiting for every ancestor's earlier operations was considered and rejected: a `chmod` of a folder
would have put a small save behind a large upload in it. Only moving or deleting a folder waits for
what is inside.

## Never altered once sent

A durable "sent" flag would cost a sync for each batch, and be wrong on a disk put back from a
backup. Instead an operation may be altered only by the process that made it, before its first batch.
After a restart, all count as sent.

## Cost

The drive alone, optimised, on one core of a busy 32-core machine:

| | Time | Memory |
|---|---|---|
| Take in a folder of 1,000,000 entries | 2.4 s | 558 MiB |
| List it | 1.0 s | |
| Create and queue 100,000 files in it | 1.2 s | 172 MiB |
| `status` with those queued | 27 ms | |

Every visited entry is in memory, which is why their number is bounded. Loading folders from the
journal on demand would lift that bound.
