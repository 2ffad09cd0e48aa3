# A room at 10 Gbit/s

## The problem

Four readers of cold 4K DPX took [1.25 floors](cold-4k.md#where-it-ends), against a goal of 0.55, and nobody had traced why. We suspected the readers' window, the
store's window and connections, and the lab's delay line. **All of those were wrong, as the main cause.** `bench crowd` now prints how full the uplink is, in
steps of a fortieth of the floor. At `1c4c7a11` it read 1, 18, 39, 42, 63, 61, and then 37% to the end, with 70% of the machine's 32 cores busy. The link ran
ahead until the window was full, and then waited for the readers.

Unless marked, figures are single runs on an idle machine of 32 virtual Zen 3 cores, which have no AVX-512. Like runs there differ by about 0.1 floors.

| At `1c4c7a11` | Over the floor | A workstation's CPU s a GB |
|---|---|---|
| As published | 1.57, 1.39 | 7.0, 5.4 |
| Caches in memory | 1.44 | 5.4 |
| Caches of 1 GiB, which touch little new memory | 1.35 | 5.2 |
| Four reading threads | 1.12 | 5.0 |

## The roofline

These frames code to 0.497, so the link needs 2.12 s of the 2.35 that the goal allows. A listing, a root and TCP's slow start need about 0.14 s of the rest. So each
program must read 2.4 GB/s on one thread. Meanwhile the four read 20.4 GB, for which 32 cores have 75 CPU seconds. After the programs, the store and the links, that leaves
**about 2.6 s a GB for a workstation.** The same build took 2.7 on a shared Zen 5 machine, and 5.4 on this one.

## What was changed

**A window that stays in memory** (`2d84c264`). A cold stream was led by 32 round trips of its rate, which is 512 MiB here, and memory held 50 ms. Once the reader was the limit, every block
went to the disk, came back and was hashed again. A loader of over 400 MB/s is now led by two round trips and 40 ms, or 112 MB if that is more, and memory holds 125 ms.

A player keeps the long lead, which is what it rides out an outage on. At first that went by `is_playing`, which one hiccup turns on for a loader, and which turns off
as a player falls behind. A trace showed a player meeting a restart with 150 MB in hand. It now goes by pauses over the stream's whole life (`6f9f3190`). The first version also
shortened the window at 1 Gbit/s. With a machine lost, that took 0.55 to 0.78 floors against 0.53 to 0.65, on a saturated shared machine. That proves little, but nothing was gained there, so it was undone (`2618e18a`).

**The store says how many connections** (`86b51587`). One carries 3 MB a round trip. A machine used to find that out by its own intake, and then open and prime up to four more. Now the
store divides what the link needs among the machines that it hears, up to twelve each. Until a long link has been full, an office keeps twenty ready, and a machine five at most. Pulls spread over them from the third on, and not the ninth, so that all leave slow start together.

**The second frame is asked for sooner** (`2d84c264`). A stream counted as cold only once a read had been served, 0.12 s in. Waiting a round trip now shows it.

These runs are of `4b0265e4`, which has [the cheaper workstation](cold-4k.md) too, with changes turned off in turn:

| | Over the floor | CPU s a GB | Peak MiB | The uplink's first steps, % |
|---|---|---|---|---|
| Readers on any core | 1.19 | 5.9 | 176 | 3, 22, 48 |
| **Each on eight cores of its own** (`--own-cores`), as below | 0.94, 0.90 | 4.2, 3.7 | 212, 190 | 5, 45, 45; 4, 43, 56 |
| The old window | 1.10 | 4.6 | 126 | 5, 44, 91 |
| No connections ready, the old spreading and the late second frame; four threads at the store | 1.06 | 4.1 | 189 | 1, 25, 44 |
| Four reading threads | 0.97 | 4.0 | 182 | 5, 49, 66 |
| One reader alone, on any core | 0.81 | 3.1 | 148 | 2, 29, 55 |

The window is worth about 0.18 floors, for 70 MiB. By the uplink's steps, the start-up changes together are worth only 30 ms, and the rest of that row is noise or the store's
threads. They were not timed apart. The largest gain is no change to the product: readers that share all cores probably pay for blocks that cross between the processor's caches.

**The store.** It hashes a block on the thread that read it (`da215439`), and starts no task for a report. That took it from 8.2 CPU seconds to 7.1 to 7.7, or from 2.0 to 2.4 s a GB to 1.8 on the shared
machine. Hand-overs were a wrong guess here too: in a profile, waking had a fifth, and reading, hashing, encrypting and TCP half. Four threads in place of 32 gained nothing, so they stayed.
Leaving the hash to the reader would save a tenth, which is under 1% of the room's CPU, and the store would no longer find rot by itself. It was not built.

From a folder, the store keeps the link full for one lone reader of noise: 1.12 floors for 3 GiB, all lost in the first 0.6 s, while seven more connections open. From MinIO, 20 ms away, the link
stayed at 78%. Four reads could begin at once, each holding its turn for 2 ms and a timer's tick, which comes to just that. Now eight hold it for 1 ms (`869bf7e4`).

**A restart.** A store that refuses is dialled again after 30 ms, doubling, where it was 250. On the shared machine, blocks flowed 0.25 s after the kill, and at 300 MB/s after 0.4 s. That was not timed by itself.

## The rooms

These were traced with full caches on the shared machine, and nothing was changed for them.

- **Loaders.** In three seeds the link was full from the first half second to the last, and carried 1.00 to 1.01 copies. The excess is all after that, when a loader of one thread still has
  60 to 85% of the sequence to read from its own cache. Whichever frame comes last, somebody needed it early. So the limit is about one plus the link's rate over a local read's, and 1.08 needs 1.3 GB/s in reads of any size.
- **Scrubs.** In ten seeds, four were over 3. Two that were traced were the first scrub of a new lab, where a block takes three round trips on a connection that has only been primed. In a third,
  the store and the workstation both logged nothing for 0.3 s, which we put down to the test machine.
- **Lateness.** The two players that were over 0.05 s late were both mpv. One had a bad start during that same pause. The other was not explained.

## Where it ends

[earlier-figures.md](earlier-figures.md#playing) has alternate runs at `14412751`. The room takes 0.98 to 1.10 floors, twice the link's limit. A workstation spends 3.9 to 4.3 s a GB, where 2.6 would do, and
the store 2.7 to 3.0. Several things are open, and none was traced:

- **S3 still does not fill the link.** A lone reader went from 1.41 floors to 1.35 to 1.39, so the turns at reading were at most part of the cause.
- One run in three with a reader lost and the store restarted had a gap of 1.05 s, and 125 late frames.
- On noise, the room pulled 1.03, 1.11 and 1.02 copies, where `01544c6b` pulls 1.00 to 1.02. The suspect is caches that skip writes when their one disk falls behind.
- Eighty readers peak at 91 to 96 MiB, and with `01544c6b` at 78 to 83.

Not tried: 2.5 Gbit/s, more than four readers at 10, and longer sequences.
