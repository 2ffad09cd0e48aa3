# LAN-first against store-first

## The problem

Store-first, a colleague in the next room waits for the uplink to carry a whole render before it can
be opened. LAN-first commits it once three other office machines have synced it, which puts committed
data on workstations alone for a while. Both are built, and `--lan-first` chooses.

## Measured

`rushes lab bench handoff --tmpfs --rounds 3` at 1f61670: a 2 GiB render, 8 machines, 1 and 10 Gbit/s,
on one otherwise idle 32-core machine. Medians, in seconds from the first byte written.

| | Store-first | LAN-first |
|---|---|---|
| The program has closed it | 2.9 | 3.8 |
| Committed, and the author may shut down | 18.1 | 3.9 |
| A colleague has read it all | 20.1 | 6.0 |
| Another office has its first byte | 18.1 | 4.0 |
| Another office has read it all | 36.2 | 22.1 |
| Copies up the uplink | 1.003 | 1.006 |
| Copies over the LAN, the colleague's read included | 3.3 | 3.6 |
| Copies sent by the author | 2.2 | 1.3 |
| A crowd beside a 1 GiB render, over its floor (`--crowd 1GiB`, one run) | 1.77 | 1.07 |

That is 3.3 times sooner, against a goal of 4. The commit follows `close` by 0.14 s and the read runs
at the port's speed, so what is left is the write itself, which is slower while it is being sealed at
full rate. A write of 2.9 s would meet the goal. With all eight caches on one disk it is 2.7 times.
[The write path](write-path.md) follows that up.

The LAN load is about the same, because store-first makes three office copies too. The crowd's figure
was a surprise and its cause was not traced; archiving differs from a store-first save in its priority
and in coming from many machines.

**When the author's office is cut off**, store-first shows other offices the old version, whole.
LAN-first shows them the new one, and a read of a block that has not gone up waits 8 s and fails with
EIO, until the link returns. Their edits of that file stay queued as long. This is its real cost.

Those 8 s were first counted from each pull, which failed readers behind a link that was merely slow:
at 125 Mbit/s beside a crowd, the far end of a read-ahead waited longer than that for its turn, in two
runs of two. The wait now ends after 8 s in which no wanted block at all has arrived, or after 3 minutes.

That was not enough: its own test still failed 19 runs of 52 under load. A reader that has waited 5 s drops
its read-ahead, and holders went on sending those blocks, which were no longer wanted and so did not count.
Any urgent offer now counts, and the test passed 36 runs of 36.

## Choices

- **The author sends each block once.** Sending to all three holders would take 5 s of its port for
  2 GiB. It orders one holder, and then the other two to copy from that one.
- **Nobody coordinates archiving.** Having the keeper assign uploads needs a takeover of its own.
  Having every holder poll the store costs four checks a block each second. Instead a holder asks
  those ranked above it whether they protect the block. If none does, it offers the block, and lets go
  on the store's answer. The first offer uploads and the rest are answered "already stored".
- **The decision is for each block.** One that cannot get three holders goes to the store, so a full or
  shrinking office slides into store-first with no change of mode.
- **Saves from 8 MiB**, not hundreds: a 200 GB render is usually thousands of frames. Smaller frames
  count together once 32 MiB of them are waiting, which happens only when the uplink is behind.

## What the tests caught

- A receipt was good for 5 s, and a save committed on holders that had been wiped 3 s earlier. It is
  now 2 s. Losses within that time count as losses at the instant of commit.
- Under `--upload-limit`, a block that another office wanted queued behind the archiving backlog, and
  its reader got EIO. Each priority now has its own queue.
- A save that had too few holders waited only for the store, and never noticed holders returning.

## The default

On. `tests/studio/lan_first.rs` runs each hazard through real mounts, most with the store stopped; the
simulator's office scenario checks two-losses, and catches three planted bugs; and the 1,000-machine
churn run saves renders this way throughout. The simulator runs the shipped directory, announcer and
receipt rules, but its own version of the tasks that place, vouch and upload.

## Blocks that go up twice

In one of five runs of the test suite, a 32 MiB render on a 40 Mbit/s uplink went up 1.27 times, and its test, which allows 1.25, failed.
Six more runs gave 1.01 to 1.07. It was not traced. Another office asked for the render within 0.2 s, so a guess is that a holder sent a
wanted block before a better-ranked one had its copy, and that both then sent it. The test is unchanged.
