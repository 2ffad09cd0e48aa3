# What a studio spends on machines that come and go

## The problem

In [the whole morning](the-whole-morning.md) each replica of the hub used 0.8 to 1.0 of a core, at only 7.5 saves a second. A workstation that did nothing used 6%,
and offices with full processors gave up the living for dead. None of that had been profiled. The suspects were listing ahead, and the handshakes that each return causes.

`scripts/checks/upkeep.py` counts what idle machines spend while four others leave or return. These are 1,100 workstations in three offices, with full caches of 256 MiB,
on an idle machine of 32 cores. Each build ran once. A workstation's figure is the mean of the studio, of which a third share the office where it happened.

| | A workstation, before | After | The three replicas, before | After |
|---|---|---|---|---|
| Nothing happens | 0.33% of a core | 0.33% | 40%; 483 KB/s | 41%; 483 KB/s |
| One is killed | 3.1 ms | 0.8 ms | Under the noise of 0.2 s | The same |
| One restarts | 4.0 ms | 3.5 ms | Under the noise | The same |
| **One returns empty, and replaces itself** | 8.4 ms | 5.0 ms | **2.0 s; 4.4 MB** | **Under the noise; 1.6 MB** |

Nothing was changed for a kill, so that row shows the noise. **Both suspects were innocent.** Only machines that read list ahead, and a return costs a neighbour two handshakes at most.
The morning replaced 17 machines a minute. At 2 s each that is 0.57 of a core, and with the idle 0.4 it is all that was seen. It was probably the leader's alone, and the lead went round the replicas.

## A replacement is a revocation

It revokes the former id, and the whole studio hears at once.

| Then | Now |
|---|---|
| Each machine asked for every revocation. For each, the hub read all members' rows, on the threads that send pulses | A machine asks for the proofs that it lacks, which come from memory |
| Each roster named every machine that was ever revoked | A pulse names those that are new since the last |
| Each workstation of that office fetched its whole list of colleagues | It says which list it has, and gets the desks that have changed |
| Every feed was woken with news of the member, which no follower used | Feeds do not carry it |
| The next gossip key took 262,144 hashes, under the lock that pulses need | The hub keeps a link of the chain 512 ahead |
| Every connection of every machine woke, to see whether its peer was the one | One in 64 does |

They were timed only together. The first three grew with the square of the studio, or with its age, and the first must have been nearly all: 1,100 readings of 1,100 rows.

## It also changes the gossip key

Machines with different keys could not hear each other. A probe fails after 0.3 s and a verdict comes 1.5 s later, while the hub needed 2 s of processor to get round to everyone.
So a machine that heard late was deaf and dumb for long enough to be convicted, 17 times a minute. That is from reading the code: on an idle machine no verdict was wrong in either build.

| Option | Verdict |
|---|---|
| Go on sealing with the old key for a few seconds | No. A machine that has just joined has only the new one, and each replacement brings one |
| Have the hub announce a key, and later say to use it | No. It doubles the rosters, and a machine that is cut off from the hub gains nothing |
| Send each datagram twice | No. Both copies of a probe are answered twice |
| **Add a hash under each former key, before the usual one** | Chosen. It is 32 bytes for ten seconds, and the last release reads such datagrams as ever |

The test of passing a key from hand to hand failed twice, and was right both times.

- A machine that had the new key from a neighbour does not know who is revoked, and let that one in under the old. So only a key from the hub keeps its predecessor.
- A machine that started within the ten seconds joined under the old key, and had not asked for the new when its only source died. So a former key serves only between those who are members already.

A revoked machine that forges a member's name can disturb gossip for ten seconds longer than before. That costs time and nothing else.

## What is left in an idle workstation

Its profile is flat, and half of it is the kernel waking it, about 70 times a second: probes, pulses, the store's pings, and timers. Ranking is the largest item under churn, at 2%.
Connections cost nothing while they are quiet, so their number was left alone.

One thing misled. With 360 workstations on one machine, two thirds of a profile was the search of `/proc` for watchers. Each does that once a minute, and all had started together.
It is bounded, and a real workstation does it alone.

## On separate machines

One office of 366 ran `lab fleet` from an ordinary build, thirteen to a virtual machine of two cores, with full caches of 4 GiB. Two of them read 300 frames. Each figure is from one run.

With 5% leaving a minute, **the thirteen idle ones that were watched used 0.7 to 1.0% of a core,** each with about 750 connections. With those who saved or restarted the mean was 1.35%.
The leader used 0.12 of a core and sent 275 KB/s, and each follower 0.05. There were 19 rebirths, and 19 had been frozen. All 1,091 saves read back right, and three copies were back within 2.2 s.
The lab's own listing of copies took 0.33 of a core on each machine, which is twice what the workstations did.

The two readers took 1.05 floors, and 8 of their 18 s went on the first quarter. The store's machine was 77% busy, and the office moved between the stores meanwhile.
That was before [the store's window was changed](a-noisy-uplink.md), and it was not followed up.

### The office that does not recover

Then 15% left a minute, sixteen busy loops ran on each machine for 45 s, and a store was killed. **Eighty seconds after the loops ended, the processors were still full.** A workstation used 6% of a core, as in the whole morning.
So neither more patience nor the changes above were the cure. No save was lost.

A profile of two such machines had **over a quarter of all their time in `bind`.** A node that listens on one address binds to it before it dials, and the kernel then searches for a port that no other socket has.
Closed connections keep theirs for a minute. Each false verdict adds hundreds, which makes dialling slower, which makes more verdicts. Here is the processor time of one dial, in a namespace of its own:

| Sockets that the address already has | Up to 12,000 | 12,000 to 14,000 | More |
|---|---|---|---|
| `bind`, then `connect` | 30 to 36 µs | 157 µs | 8 to 9 ms |
| With `IP_BIND_ADDRESS_NO_PORT` | 30 µs | 31 µs | 29 µs |

Nodes now set that option. One workstation on a computer of its own has too few sockets to meet this, so it was mostly the packing that failed. A gateway could meet it.
The next item in that profile was gossip, at about a tenth, much of it in foca's heap of updates.

The same faults were then repeated on fresh machines, with the option set in the same binary by a preloaded library. The hosts took less from these, 8 to 14% against about 22%. Two of the 28 were fetched before their records were written.

| | Without the option | With it |
|---|---|---|
| Idle cores of two: just after the loops; half a minute later; a minute later | 0.01; 0.01; 0.02 | 0.39; 0.92; 1.10 |
| Rebirths (machines that were frozen) | 290 (36) | 53 (38 or more) |
| Until a save commits, s: typical; the slowest | 11; 114 | 0.25; 7.4 |
| Three copies back, s: typical; the slowest | 30; 57 | 1.2; 16 |
| Saves that were lost | None of 370 | None of 867 |

**The office now recovers.** Its two readers still took 0.96 floors, with a gap of 1.2 s.

## Goals that are still missed

**Reconnecting.** On an idle machine, 400 workstations on a folder were all decided in 4.3 s, or 7.0 s with the leader killed, against a goal of 3. No outcome differed from the oracle's.
The first decision comes after 1.1 s, which is the restarted replicas' election. In a profile of 150 workstations on a busy machine, the search of `/proc` for watchers took 42% of the burst, and Raft with the ledger 5%.
That search grows with the square of the workstations on one machine, so the benchmark partly measures itself. Nothing was changed. The run over S3 was stopped after 240 s, with no result.

**Commits a second.** The applying thread's largest items are allocation, and lookups in the unflushed rows and the row cache. So a log entry was given a small map of the rows that it had met.
On twelve full cores, in turn, the old build made 9,563, 10,338, 10,906 and 11,825 a second, and the new 10,307, 11,690, 11,309 and 10,835. **No gain was shown, and it was not kept.**
Across three replicas a commit costs about 120 µs each on Raft's threads, so 20,000 needs projects applied side by side.

**Listing ahead** was not changed, and its cost with 1,000 machines that all read is still only [reckoned](cut-office.md#costs).
