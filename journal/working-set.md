# Repair around a working set

## The problem

Every published figure came from nearly empty caches. With full ones, [the first design](placement-and-repair.md) fought itself.
The lab now fills caches before they first start, with sparse blocks that match their ids, and `bench day` plays an office's day. At `01544c6b`:

- A departure recopied the machine's whole cache. 88 to 92% of that had been unused for two months.
- Each such copy was dated today, so an evening flushed the day's work: 57 to 59% was on no running machine, though it would have fitted three times.
- A copy was announced as a read, which ordered more. Four readers with small caches made 8.7 copies of each byte.
- A keeper had a record of about 200 bytes for every block, and counted them all each second, under the lock that reads need.

## The design

**Each keeper decides alone.** Slots are a fair sample, so a keeper fills its share of the office's room, newest first, and all come to nearly the same ages.
Three edges move along one list by age, for the first, second and third copies. Counts change as the edges do.

| Bound | Value | Why |
|---|---|---|
| Age | 5 days | A long weekend |
| Room | 75% of the caches, less pins | Desks need the rest, and shares are uneven |
| Budget | 150 GB of copies a machine | At 5% a minute that is 125 MB/s, a tenth of a 10 Gbit/s port |
| Records | 400,000 a keeper | Memory |

Today's work is exempt from the budget for two copies, or 33 machines could not keep 5 TB overnight. If it does not fit three times, it gets two copies
and then one, but the newest blocks always have three. One copy cannot be repaired, so a machine that shuts down hands such blocks over, for 20 s at most.

**Old blocks cost four bytes.** A keeper has a sorted list of 32-bit prints for each slot and machine. Reads use only that, under a lock of its own.
A false match costs one more question.

**A shortfall that nobody saw happen waits.** The first design kept a list of owed blocks on disk, to tell a repair that ended short from an eviction.
A keeper now knows what it wants, so the list is gone. But at nine o'clock everything looks short until the last desk is on. So such a block waits for a
twelfth of its age: seconds for fresh work, and an hour for yesterday's.

**Clocks.** Ages travel as times of day, with the sender's clock, and are shifted by whole steps of ten minutes. Sending ages instead would let each hop make a block a little younger.

## What was weighed, and what failed

Only the last of each was built, unless a result is given.

- **Never evicting anything younger, to the letter.** After a crowd, every cache is full of young spares of one sequence, and all would decline to repair anything older.
  So a copy may evict a younger *spare*, beyond the eighth that the desk read last. It never evicts a younger copy that the office counts on.
- **Three grades of copy, judged by each cache.** Last copies from five days ago then keep out third copies from a minute ago. Two grades, set by the keeper, replaced them.
- **That lost something.** A cache no longer knows which of its copies are the only ones. A desk that read 128 MiB in 0.24 s through 48 MiB evicted 10 of 193 blocks that
  nobody else had, before any keeper could act. Now only the keeper's copy counts from its arrival, at the price of two small orders a block in a crowd.
  Two guesses came first, and neither cured it: leaving slack once some blocks have one copy, since removed, and giving surplus copies up without delay.
  Listing the disks showed the cause in a minute, and a second fault: for ten seconds after it started, a keeper took the room of all 4,096 slots for its own.
  The test still failed 2 runs in 10, so a second or third copy now displaces nothing that the office counts on, however old, and first copies may fill seven eighths of the room.
- **Counting every read as a use** would copy a long sequence again for each latecomer. Reads within ten minutes are one use.

The simulator, once it had ages and full caches, failed about one seed in seven:

| Found | Now |
|---|---|
| A slow machine keeps so few slots that its share was under one block | A share is at least a quarter of the mean |
| With unequal caches or slow ports, the room was overrated, and three caches evicted the same oldest block | A second copy cannot use the largest cache, nor a third the two largest. Slow and leaving machines are left out |
| A job that began by giving a copy up went on to make one, with no wait | The wait is checked before each order |

With a sixteenth of the room for the newest blocks, and not an eighth, about one seed in a hundred left a new block with two copies.

One of its checks was loosened: a block that a tiny keeper evicts within a second of pulling it is not expected at night.

## After thousands of seeds

Thousands of seeds of `office`, and [D68](bugs/D68-latecomers-pull-again.md), changed several of those rules. Each row adds to the one above, and has seeds 0 to 1,999 unless it says otherwise.

| Change | Failed | How |
|---|---|---|
| None | 8 | Six left a new block with two copies, and two lost some of the day's work |
| A third grade, the **first** copy, which the keeper sets and a cache evicts last | 13 | Twelve and one |
| So a second copy may again displace an older second. The order's horizon is gone | 6 | All lost work, five because a first copy left before another took its grade |
| That is now done before any copying, and a leaving machine waits for it. A first copy displaces no other from the last 12 hours | 2 | Up to 0.5% more copies than two for each block |
| A copy that went for want of room is not made again before a use, a loss or a join | 1 of 4,000 | Two copies, probably since every cache had declined a third before an empty machine joined |
| A join retries the short blocks for which the newcomer ranks | 1 of 4,000 | One copy too many (2364). An eviction that is told in one batch with its arrival was not taken for one. It now is, and that seed passes |

Three grades failed before because each cache judged them, so old last copies stayed for ever. A keeper takes the grade away when the block leaves the working set.

**Shutdowns.** A leaving machine waited while any keeper had lately gained a slot, or was rescuing anyone's block. It now tells its keepers all that it holds, and waits only for its own blocks.

## Figures

`rushes lab bench day`, one run each on a shared machine. The second is a debug build of `c48cd197`, with shutdowns 0.3 s apart instead of 1 s.

| | `01544c6b` | `c48cd197` |
|---|---|---|
| Repaired after one departure, MB | 134 | 2.9 |
| Of that, outside the working set | 88% | None |
| Received by the three that stay, over the evening, MB | 2,380 | 297 |
| Today's work on no running machine at night | 57% | None |
| Copied as the others return, MB | 19.7 | 0 |
| Today's work short of three copies at nine | 13% | None |
| A shutdown in that evening, median and slowest, s | 0.04, 0.08 | **4.2, 10.6** |

Shutdowns are the cost. Each departure gives the other keepers new slots, and a keeper that has just gained one asks all who are leaving to wait.

On an idle machine of 32 cores, with disks in memory: **one run each, two hours apart and not in turn.**

| `day --cache 1280MiB` | `01544c6b` | `8afff8a9`, `--gap 300ms` |
|---|---|---|
| Repair outside the working set | 92% of 1,303 MB | None of 42 MB |
| Today's work on no running machine at night | 59% | None |
| Upkeep's share of a port in the evening | 16% | 2.6% |
| Copies for each byte pulled, by day and at night | 1.87, 2.38 | 1.89, 1.31 |
| Copied as the others return, MB | 221 | 0 |
| A shutdown, median and slowest, s | 0.03, 0.05 | **7.9, 20** |

| `churn --for 60s`: 1,000 machines, 45 departures | `01544c6b` | `8afff8a9` |
|---|---|---|
| Received by idle machines, GB | 6.8 | 2.5 |
| Longest read in the office, and cold, ms | 243, 379 | 102, 219 |
| Back to three copies, p99, s | Not recorded | 2.8 |
| Overtaken repairs, wrong reads, lost saves | Not recorded | None |

Each machine holds only 10 MB of that working set, so the run times detection, and the budget's tenth of a port is still a reckoning.

`crowd --readers 4 --idle 8 --size 40GB --cache 333MB --uplink 10gbit --lan 25gbit --case frames+churn`, at `8afff8a9`, lost two machines. The three remaining
readers got every byte right, in 1.40 floors, with 1.007 copies on the uplink. The highest peak of memory was 149 MiB. Only 0.18 background copies were made of
each byte, probably because at that rate a block stops being among the newest before its fill is due. A slower room was not run.

80 readers in an office of 333 at a quarter rate gave no figures: after two minutes the crowd had not begun, and the run was ended. The lab was waiting for under 256 KiB a second on the uplink, and each idle machine hears 1 KB.
The limit now grows with the office, and that crowd's figures are below. The 1.23 of an office of 240 is not traced. A guess: above 128 machines no pair connects in advance, so a first crowd pays for
thousands of handshakes. Two rounds of noise in one such lab would tell.

[Three runs of each](earlier-figures.md#full-caches) have since replaced the single ones of `day`.

**80 readers in an office of 333** missed both goals, 0.52 of the floor and a gap of 0.5 s, in every run. [The command](earlier-figures.md#full-caches) reads
258 MiB of DPX at a quarter rate, with a floor of 9.05 s, through full caches of 128 MiB. The lab of `6df9b110` ran both versions, in this order, on 32 cores.

| Seed | Version | Slowest over the floor | Longest gap, s | Uplink over one copy | Copied over size | CPU s for each GB read | Busy | Processors' wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| 9101 | `01544c6b` | 4.47 | 6.53 | 0.732 | 153 | 60 | 99% | 30 |
| 9101 | `6df9b110` | 0.91 | 1.17 | 0.495 | 0.83 | 12 | 98% | 26 |
| 9102 | `01544c6b` | 3.54 | 4.18 | 0.652 | 145 | 47 | 99% | 40 |
| 9102 | `6df9b110` | 0.64 | 0.62 | 0.489 | 0.67 | 8.1 | 90% | 0.3 |
| 9103 | `01544c6b` | Timed out at 140 s, with no figures | | | | | | 1,475 |
| 9103 | `6df9b110` | 2.63 | 3.18 | 0.530 | 0.90 | 26 | 97% | 742 |

The processors were the limit, and the host starved the last pair. So these runs do not tell whether separate machines would meet the goals.

## How it stands in release 1

Each keeper gives three copies to the blocks of its slots that were used most lately, within the office's room and a repair budget: the **working set**.
Today's work gets fewer if it does not fit. One copy is the **first**, which a full cache evicts last. A copy keeps its block's age. Of older blocks a keeper knows only who has them.
