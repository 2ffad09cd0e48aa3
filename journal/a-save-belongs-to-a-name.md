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
| **Names that keep their last version, and only an edit follows** | Chosen: [the rules](corner-cases.md) |

It was checked as a model first (`crates/ledger/tests/names_model`, from ca01cac), with folders, misses, renders and placeholders.
The model catches each of 22 planted bugs within five calls.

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

## A wrong guess: one version is enough for a name

At first a name remembered one version. If a slow save removed a colleague's version unread, and a third person filled the name
meanwhile, the save conflicted with the third person's file alone. The removed version went to the trash, "as after any `rm`", and
seven tests that had required it as a side were changed to fit. The audit then reported it as a silent overwrite in five of eight
rounds of slow saves. The tests were right, and have their assertions back.

Neither check of the design had seen it. The model's observer took every unlink for a person's decision to bury the file. The
simulator's checker judged a step only if the name's version changed, and a save that becomes a side changes none.

| Option | Why not |
|---|---|
| The save names the version that it removed | It must be carried through bases, drafts and the queue, and a second removal hides the first |
| Tell the author at every unread deletion | `rm -r` of a shot would notify everyone who ever rendered there, and the version would still be in no conflict |
| **The hub keeps each name's last 16 removals** | Chosen. A save's conflict shows those that its workstation made since its base |

The first version ordered a removal against the base by version number. The new checker failed 5 of 25,000 crowded seeds: a base
can be a side, which is numbered after the version that beat it. A removal now records how long the history was.

## What the simulator found afterwards

The model leaves out the workstation's shortcuts, and most faults were in those. [simulator.md](simulator.md#converging-by-names) lists them.

## A path, and not only a name

A name is a folder's id and a word, so a save still went wherever a colleague had moved its folder. After `mv cut old; mv new cut`, a late
save of `cut/index` changed the archived copy, and nobody was told. For a while that stood as a limit.

| Option | Why not |
|---|---|
| Send every late save to the folder that has the path | An offline session's new files would go there, and its renames and new folders to the old one |
| Commit it in the old folder, and tell its author | The archive still changes, and a render would bring a notice for every frame |
| Keep on the hub when each folder last moved | A lookup for every ancestor of every save |
| **The save carries its folder's path, and is judged there if another file has it** | Chosen (`c53a2bf`). It is the rule for a file's rename, and costs one comparison |

A save can overtake its own workstation's queued move of a folder, so it carries no path while there is one, nor after a hub's restore.
The model's walks then beat the first version once: a save that commits at its path must be its old name's last version too.

Bases had a like gap, found by reading the code. They go with a path because the workstation hears that a folder has lost it. But a scan
of a million names pushes the folder above out of view, and then no such news comes. A folder with bases in it is now noted at its name
when that happens.
