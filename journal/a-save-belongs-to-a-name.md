# A save belongs to a name

## The problem

Programs read and save names. At 8cbe9d0 the queue sent work to a file id, and the view asked where that id was now. When a
colleague renamed the file, the id took the work to a name that the program had never used. Predecessors, successors, file
aliases, `opened_at` and `contested_place` each led one such case back, and timers and name patterns decided which check a
save got. Mending seeds one at a time did not converge: six were still known, and the checkers excused more.

## Options

| Option | Why not |
|---|---|
| Patch the six | Each patch had uncovered the next, with no end condition |
| Apply the hub's rules to the queue, to predict verdicts | A losing save vanishes from its name while it is queued. It needs history that workstations lack, and is quadratic |
| Names that never follow a rename | Simplest, but a rename during a colleague's edit would be a conflict |
| **Names that keep their last version, and only an edit follows** | Chosen: [docs/saves.md](../docs/saves.md) |

It was checked as a model first (`crates/ledger/tests/names_model`, from ca01cac), with folders, misses, renders and placeholders.
The model catches each of 21 planted bugs within five calls.

## The two designs

| | By file id (8cbe9d0) | By name |
|---|---|---|
| A save is addressed to | A file, with a predecessor if its name was emptied | A name |
| Checks | One for a live file, others for refills, successors and merged files | One: the base is the name's last version |
| A queued save shows | Wherever its file now is | Where it was made |
| The two-second wait decides | Which check applies | Only whether colleagues see a gap |
| Editions of the rules | 24 tests in the live rules | One branch, before them |
| Bases | Two bounded lists | [All, on disk](bases-on-disk.md) |

| Lines, without tests in files of their own | 8cbe9d0 | By name |
|---|---|---|
| The ledger's live rules (`apply`) | 2,744 | 3,062 |
| The rest of the ledger | 2,278 | 2,416 |
| The drive's live code | 6,971 | 8,317 |
| Frozen replay, and the conversion of old queues | 0 | 1,666 and 507 |

The redesign was expected to remove about 600 lines, and did not. The rules for ids went, but misses, renders, placeholders,
markers and bases on disk came with it, and the old rules stay, [frozen](frozen-replay.md), for old log entries.

## What it gave up

A name remembers one version. If a slow save removes a colleague's version unread, and a third person fills the name meanwhile,
the save conflicts with the third person's file. The removed version is in the trash or at the backup's name, as after any `rm`
or `mv`. The old design also showed it as a side.

## What the simulator found afterwards

The model leaves out the workstation's shortcuts, and most faults were in those. [simulator.md](simulator.md#converging-by-names) lists them.
