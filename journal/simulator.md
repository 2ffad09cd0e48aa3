# The simulator, and what it found

## Shape

The ledger and the drive take time and I/O as inputs, so the simulator runs them unchanged. Programs
and the runtime are `async` functions on a small executor with a virtual clock. A save then reads as
the system calls that it makes, and a crash is the end of a set of tasks.

Raft is not simulated. The hub is one log that goes down, lags and is restored from a backup; the
replicas have their own model check and real-process tests.

Each seed turns on only some kinds of fault. With all of them on, workstations would seldom be online
together, and locks could never be shown to exclude.

The checkers know nothing of bases or queues. Every save writes a mark of its own, and at the end the
hub's histories are held against what programs read, wrote and were told.

## What it found

The first run failed 26 of 40 seeds. Many causes were the checkers asking for more
than a local disk gives, such as keeping writes to a file that another local program had removed. The
rest were these. All were in the drive.

| Bug | Broke | Fixed in |
|---|---|---|
| A file renamed away and back within two seconds vanished | never-dropped | 6248b23 |
| Unlinking a queued backup cancelled a save that the next one was based on, so a lone writer conflicted with itself | one-order | 6248b23 |
| News that overtook a folder's first listing was dropped, and the file stayed missing | whole-reads | ee2c432 |
| `mv a b` followed by a new `a` made `b` a backup, which could be dropped | never-dropped | 7a34604 |
| After a hub restore, a remembered folder merge hid the folder | whole-reads | 7a34604 |
| Deleting a file forgot what other programs had read there, so an editor overwrote its successor | one-order | 012558e |
| Any command hurried every delayed operation, and split a slow save elsewhere in two | whole-reads | 012558e |
| After a hub restore, remaking a lost folder and its queued delete waited for each other | progress | 0ac583a |
| The reply that granted a lock file overtook the last holder's saves, so the winner read an old version | one-order | 16e2c01 |
| An entry that lost its name to a newer file was dropped from a slow listing | whole-reads | 16e2c01 |
| A save made on top of a backup was thrown away with it | never-dropped | cfe6613 |
| A folder merge replaced the bases known in the surviving folder | one-order | cfe6613 |
| `status` and `sync` missed changes in a folder that had moved out of sight | progress | 5862cd3 |
| A renamed file vanished until its reply came, if its old name was reused first | never-dropped | 5862cd3 |
| That fix also moved files on old news, and before their rename was sent | never-dropped | 477b47c |
| A save lost its base when a colleague moved the open file | one-order | 5862cd3 |
| `reserve` still split a slow save in its own scope | whole-reads | 477b47c |
| A name that a file had only visited remembered it, and contested its deletion | never-dropped | f4a7fd9 |

The last six took runs of 100,000 seeds to show. Those runs failed 20 seeds, then 8, and none at
f4a7fd9, with 10.5 million acknowledged saves. Most of the 20 were faults of the simulator itself: two
listings of one folder at once, and reads that spanned a hub restore.

## Open

Those seeds had been used to find the bugs, so 50,000 fresh ones were run at f4a7fd9, from 1,000,000.
Three fail, and are not fixed. The causes given are from reading the traces, and are not confirmed.

| Seed | What happens | Likely cause |
|---|---|---|
| 1010232 | A save opened under a reservation commits after its end, on a current base | Unknown |
| 1018537 | A committed file is missing from its author's view, though the hub has it | Its reply is dropped as older than a listing that then fails half way. The runtime hands over whole listings, so only the simulator's pages should reach this |
| 1034225 | A program's save replaces its own earlier queued save, although it had since read an older version | The earlier save was hidden by a rename that was later taken back. Both are in history |

## A checker that could not fail

Four of the five bugs planted in this scenario were caught within about ten seeds. Showing a version
before recording it passed 2,000: a read, a crash and an offline start had to fall within one sync.
Crashing just after a program's answer, and starting offline, were not enough. What exposed it was a
thumbnailer that reads a file the moment it changes and again after each start. It is now caught in
about one seed of 200.

## Accepted

A disk image taken in the middle of a write, and put back later, recovers the half under the id that
the finished save went on to use. The hub answers it as a repeat, and the next save replaces the
finished one with no conflict. It stays in history. A fresh id would instead give a false conflict
whenever such a disk is put back. The one-order checker allows exactly this case.
