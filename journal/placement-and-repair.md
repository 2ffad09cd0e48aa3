# Placement and repair

[The working set](working-set.md) has since replaced the grades of copy, and decides what is repaired.

## The problem

An office must keep reading its working set after losing any two machines, while 5% of its machines
leave every minute, with no tracker and no uplink. Machines are not servers: they are switched off,
come back with their disks, and have caches that are always full.

## What mature systems do

| System | Does | Taken |
|---|---|---|
| Tahoe-LAFS (`docs/architecture.rst` in `tahoe-lafs/tahoe-lafs`) | sorts servers by a hash of the file and the server, offers shares down that list, and moves on when one is full; an upload counts distinct servers | the ranking, passing over a full machine, and counting machines and not copies |
| Ceph (Red Hat Ceph Storage configuration guide) | by default marks an OSD down after 20 s, and moves its data only after 600 s | reads fail over on their own clock, long before repair starts. Its times are far too slow here |
| Garage (`doc/book/operations/durability-repairs.md` in `deuxfleurs-org/garage`) | rereads every block about monthly, and restores a bad one from another node; advises a resync after each layout change | the scrub. Not the resync: here a join moves nothing |

All three run on servers that are expected to stay. Here the store is behind the office, so losing
every office copy of an archived block costs one more pull, and that is what allows three copies and
a best-effort repair.

## Who notices a loss

- **Each holder watches the others.** No directory, but then copies must sit exactly where the ranking
  says, so every join moves data, and what twenty machines warmed overnight is not found at nine.
- **The keeper, from a directory.** Chosen. Copies count wherever they are. The price is that a
  keeper's death takes the directory with it.

A new keeper cannot tell a block that lost a copy from one whose third copy was evicted, and an
eviction must not start a repair, or a full office would copy and evict for ever. So it is the holders
who say: when they retell a slot, they mark it as a loss only if its last keeper has gone. A copy also
never displaces one of a higher class, so a repair in a full office is simply declined.

The simulator broke the first version in a fifth of its seeds. A replacement joined, and took a slot,
in the three seconds before its dead keeper was convicted. The holders saw an ordinary hand-over, and
the newcomer had never heard of the dead machine. Holders now remember a displaced keeper for ten
seconds, and a displaced keeper goes on repairing for as long.

One seed in 2,000 found a rarer fault. A fresh protected copy was damaged and fetched again as an
ordinary one, and the keeper read that as the holder letting go, so it stopped keeping four. Only a
plain change of standing now means that. One in 4,000 found another: a keeper that had been cut off
still counted a copy that was lost meanwhile. It now empties its directory when it rejoins. And one
in 6,000, the same for a slot that came back to an earlier keeper, whose old records had not yet been dropped.

## How copies are made

One message does it all: *hold this block, in this class, and here is who has it*. Seeding a save,
filling after a read, warming, repair, regrading and hand-over differ only in who sends it and when.
The newest copy is named first, so copies pass along a chain and no machine sends all three. After a
read the keeper waits a second, because in a crowd the holders are about to read the block anyway.
After a loss it first promotes a copy that somebody merely read, which moves no data.

## What the first run with 1,000 processes showed

No read failed, but one hung for 35 s. When a frozen peer left the roster its link was dropped without
being closed, and a call already waiting on it was no longer watched for silence.

The full run left one block in 10,409 with two kept copies, and one cold read waited 2.5 s. Both were
explained by reading the code, not reproduced. An author that placed past a silent holder left a spare
where the third copy should be. And a holder asked for a wanted block waited for a frozen
better-ranked one to be convicted; it now waits a quarter of a second.

## Repair on suspicion

Waiting for gossip's verdict put the median repair at 2.5 s, nearly all of it detection. Two ways to
start sooner were weighed; only the second was built.

- **Drop a suspect from the roster.** One line, and readers would gain too. But a keeper forgets a
  machine that leaves, and is told again only by a new generation. So each false suspicion would be a
  rebirth and a full retelling, and on a loaded machine they are common.
- **Keep its rank, and stop counting its copies.** A suspected keeper's slots are listed once to the
  next in rank, its stand-in, while the keeper is still told everything. The verdict then starts the
  old repair all over again, and finds nothing to do. A suspicion that is missed costs time, and one
  that is wrong costs the copies made before it is refuted.

A reset connection raises a suspicion at once. With 1,000 processes the median fell from 2.5 to 1.2 s,
and the p99 from 3.8 to 2.5 s (`1f61670` and `6d958d7`, one run each).

## What the second run showed

The benchmark now prints the story of its worst waits, which overturned the guesses above: one block
again stayed at two copies, and another waited 31 s. In each, the successor put two copies in order
and made no third. At 140 machines and 40% a minute it happened four times in two minutes, always when a
keeper left within ten seconds of returning. Its successor had kept the slot before, and still listed
a copy that had since gone. Holders retell only the slots in which they have something, so with a few
blocks a machine nobody corrected it. A holder now also reports an empty slot, if it ever had a copy
there. This had been noted as a limit and thought rare; the simulator never evicted, and missed it.
It now has brief returns and evictions, and without the fix 20 of its first 115 seeds fail.

All four longest reads (217 to 361 ms) met a silent keeper whose successor lacked the block. The
successor asked the whole office, and the answer came only after 120 to 200 ms, behind some 330 TLS
handshakes. It now asks the slot's eight ranked machines first, and repair promotes a reader's copy
outside those eight only if the other two are inside.

With those changes and an earlier probe of the next peers (`d88bcc0`, one run), the longest read in
the office took 122 ms and the longest repair 3.1 s. A cold read still waits about half a second when
its keeper is silent or new: the office is asked before the store, and one silent machine makes that
last 400 ms. That is the price of not pulling twice.

| Run | Longest read in the office, and cold, ms | Three copies, p99 and slowest, s | Pulled beyond cold reads, MB | Overtaken |
|---|---|---|---|---|
| `6d958d7` | 361, 635 | 2.5, and one never finished | 2.5 | 0.29% |
| `d88bcc0` | 122, 558 | 2.4, 3.1 | 1.2 | 0.29% |
| `c21269b`, on a busy host | 214, not recorded | 2.4, 3.6 | 3.3 | 0.25% |
| `b602077`, on an overloaded machine | 1,087, 993 | 2.8, 4.2 | 3.5 | 0.31% |

None had a failed read or a lost save. The 214 ms was again a keeper that had just been cut off, and a
successor that had to search the office.

Repair time is nearly all detection: see [office-membership.md](office-membership.md). The benchmark's
machines hold a few blocks each, so it does not measure copying. A departed machine with a full 1 TB
cache is 3 GB for each of 333 others to fetch: by arithmetic, about 3 s more at 10 GbE if the disks
keep up, and if the switch carries 1 TB in that time, which few will. Fewest copies first is what makes
that tolerable.

## What gives out first at 5,000 workstations and 1 PB

Nothing here grows with the store, only with an office and its caches. These are reckonings.

| | Grows with | At 500 machines an office, 1 TB each | Gives out |
|---|---|---|---|
| Cache inventory | one cache | a million blocks, about 150 MB | a 20 TB peer needs 3 GB of memory |
| Directory | the mean cache | up to a million blocks, about 150 MB | capped at 8 million blocks; the rest are found by asking |
| Repair traffic | churn × working set | 5% a minute of 100 TB is 670 Gbit/s | **first**: the switch. Real offices leave at 18:00 and return with their disks, but nothing yet delays repair to wait for them; `--background-limit` only caps it |
| Slots | machines | 8 for each keeper, so shares vary by a third | about 2,000 machines in one office |
| Connections | machines | up to 1,000 on each machine | descriptors, at about 10,000 |

## Churn on a shared machine

At `19cacd5`, 50% busy, the longest gaps were 260 ms in the office and 137 ms for a block being pulled. At `4ce906f` they were 274 and 564 ms.
The slowest pulls waited 400 ms for a frozen keeper that had not yet begun its pull.

Three runs gave no figures. One ran out of memory. In another, at a load of over 1,000, one block did not reach three copies within two minutes.
The third, at `b4bd2a3`, shared the machine with simulators. Raising its priority did not help, probably because the kernel shares processors by
login first. The load passed 2,500, and the hub was out of reach for 30 s. The same seed then ran to its end with little else running.
