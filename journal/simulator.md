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

## Fresh seeds

Those seeds had been used to find the bugs, so 50,000 fresh ones were run at f4a7fd9, from 1,000,000.
Three failed. With the fixes, each trace is the same up to its fault, and then passes.

| Seed | What happened | Cause | Fixed in |
|---|---|---|---|
| 1034225 | A program's save replaced its own earlier queued save, although it had since read a colleague's version | Renaming its file away uncovered the colleague's. Taking the rename back restored the old bases over that read | 54754bb |
| 1010232 | A save seemed to commit after its reservation had ended | The simulator's record was wrong, and the drive right. It took a node's number for a file's id. The reserved file had been renamed and its name refilled, so that node now showed a new file outside the scope. The same mistake hid from the checker any reserved file whose node had changed | 699c9a6 |
| 1018537 | A committed file was missing from its author's view | Its reply was dropped as older than a listing that then failed half way. The runtime hands over whole listings, so only the simulator's pages reached this | 13b12d7 |

Another 18,000 fresh seeds, from 2,000,000, were run with the changes up to de3b5dd. None failed, with
1.9 million acknowledged saves. That is weak evidence: at the earlier rate, a run of that size would
pass one time in three.

Seed 1034225 also shows a needless refusal. If a program renames its unsent new file
away, and that uncovers a colleague's conflicted file, opening the name to refill it gives EBUSY.
The earlier save is kept. It was fixed with seed 3005253, below.

## A second fresh run

100,000 fresh `editing` seeds, 3,000,000 to 3,099,999, were run on a release build of f83c6b9. Four failed.

Two were faults of the drive, and two of the simulator.

| Seed | Broke | Cause | State |
|---|---|---|---|
| 3096559 | one-order | The drive. A disk was put back to when `x@` was still being written. The hub had had that file since, as `x`, with a later version. Unlinking `x@` withdrew the recovered save, and then based the delete on the hub's newest version, which had not been shown. So `x` went to the trash with no conflict | Fixed: saves of a file that the hub is known to have are not withdrawn, so the delete conflicts |
| 3052523 | one-order | The simulator. The program replaced its own last save, made in a folder that the hub then merged into another. The record kept bases by the folder's node, and so expected an older save of that program in the surviving folder | Fixed: the record takes merged folders as one |
| 3005253 | whole-reads | The drive. Two workstations created `y`. The second heard of the conflict from the feed, but lost the replies, so it still held its own `y` as another file. The conflict was resolved in its favour. Its program then unlinked `y` and created it again. The unlink uncovered the hub's `y`, so the program opened that, and the delete was not taken back. The hub knew both ids as one file, committed the delete, and made the saves a conflict | Fixed in 0845c8d: an emptied name shows no other file until the hub has heard |
| 3077275 | exclusive-reservations | The simulator. The late save did become a conflict. But the program had also moved the file out of the scope, onto another file, and that save committed first, as it may. `check_late_saves` finds a save by its bytes in any file, and took the move for the late save | Fixed in 7235b2f: versions that a later move made are left out |

A seed replays only on its own commit, so each fault of the drive is kept as a test of its rules.

## Slow refills

Programs were then made to pause in the middle of some saves, with a checker for what those bury, and
new files lost their exemption from the check on late saves. Of 400,000 fresh seeds from 6,000,000, at
e381fed, 35 failed. Each was replayed with the fixes, and passed.

| Seeds | Fault of | Cause |
|---|---|---|
| 22 | The new checker | In the four that were traced, it took content that a colleague had once written for the colleague's doing, when the program's own workstation had restored it; or the removal had been a conflict in itself |
| 5 | A checker | A side that had been a version and was then chosen has two numbers, and a read got the older |
| 2 | A checker | The accepted case below, with the half and the whole the other way round |
| 3 | The hub, and the record | A backup followed its predecessor's id to another name, and overwrote it; the hub now refuses that. In one seed it was a plain move onto the last backup, which is right, and which the record had not noted |
| 2 | The drive | An old disk repeated a lost claim on an empty file as a save, and kept an empty "refused" file |
| 1 | The drive | A temporary file written under a reservation that had ended unheard was sent under the next one |

Of 300,000 more, from 7,000,000 at ecfbebe, five failed, and each passes with its fix.

| Seeds | Fault of | Cause |
|---|---|---|
| 1 | The drive | The answer that a folder was gone arrived after a save had brought it back, and hid it for a second. It is now asked for again |
| 2 | The record | Another local program replaced a file that was open, which the record missed because a colleague had deleted it in between |
| 1 | A checker | It did not know that deleting the only side of a conflict with no version ends that conflict |
| 1 | The new checker | Another local program had taken the removal back |

Of 270,000 from 8,000,000, at f6d5d38, four failed, and none was the drive's fault. Two were that
conflict with no version again. One checker took a file that had only ever been empty for one that had
been emptied, because a side lay in between. And the simulator let the last page of an abandoned
listing finish the next one; the runtime hands over whole listings.

At e8afecb, 150,000 from 9,000,000 passed. At 6657c77, two of 285,000 from 9,300,000 failed, both by
the record. A crash came before it had noted that one program renamed another's temporary file. And it
took a workstation's own save, queued again after a hub restore, for a read of the hub's version.

Then 100,000 from 10,000,000 passed at 6657c77, 200,000 from 11,000,000 at 76ddb60, and 100,000 from
12,000,000 at 85ff8d5. Of 100,000 from 13,000,000 at b0db01b two failed, and both fail at 851a1ad too. In
13006096 a save was based on a version that the record says its program had not read. In 13060079 a refused
backup shows on one workstation only. Both were the drive's, and each trace is the same up to its fault with 673e643.

| Seed | Cause | Now |
|---|---|---|
| 13006096 | A program renamed away a new file that had never been saved. That erased every base at the name, and uncovered a colleague's version, which another program then overwrote | Bases change only when a file is saved at the name, and a withdrawn file takes only its own with it |
| 13060079 | A move was turned into a backup after the disk had been copied, and the hub left it out. The old disk sent it again as an ordinary save, got that verdict, and kept a "refused" file | Verdicts that only a backup or a claim can get are taken as such |

## Crowded names

A slow save's checker looked only at a file's first version, and Blender's style never paused between its
renames. Now every style pauses in the gap, the checker follows the save into any file, and another one
requires that a name never goes back to an earlier file. Three people seldom met at one name, so seeds
were also run in a crowded variant, with every seed slow and most work on two names.

| Found by | Fault of | Cause |
|---|---|---|
| 4 of 15,000 | The drive | Making a backup left a base at its name, so a later slow save conflicted there |
| The crowded runs | The hub | The two wrong guesses in [slow-saves.md](slow-saves.md#wrong-guesses) |
| 16085635 | The drive | A file that was moved while it was open took the copy's version as its base, though its writer had missed that content |
| Most of the rest | The wider checker | The save's steps had been joined, or another local program had refilled the name first, so it had removed nothing |
| The crowded runs | The record | Another local program removed a temporary file during the pause |

The checker of names has no planted bug. Forgetting each name's last file passed 8,000 seeds, and naming a
name's first predecessor passed 2,000. It has been seen to fail on the hub's first wrong guess. Two more checks
came with 09070e7: a workstation shows its own queued save, and every listed node leads to what was listed.
Without b067b82, the second fails 2 of 10,000 crowded seeds.

## Millions of seeds

| Commit | Fresh seeds | Failed | The product's faults among them |
|---|---|---|---|
| 991c247 | 200,000 | 9 | 16085635, above. The others pass with the corrections above |
| 4cddf70 | 960,000 | 9 | 44109874: a save of a deleted file used an id that had been merged, so reads of it left no base. 43316262: a writer joined a temporary file's draft, which had no reservation. 43255067, a stated limit. 43240809, below |
| a852cb0 | 240,000 | 1 | None |
| 09070e7 | 1,000,000 | 15 | 45675963: an answer about an earlier id merged a live file into a third. 45667646: a crashed save emptied a file that had moved out of sight. 45616474, below |
| 3d20539 | 500,000 | 3 | 43876445: a slow save onto another program's unsaved new file named no predecessor. 44911388 and 46884715, below |
| **335ab90** | 160,000 | 1 | 56008976, below |

Those that are not called a limit or listed below are fixed, each with a test. The other failures were the
record's or a stand-in's. Twelve at 09070e7 pass since the record stopped expecting a queued save that a local
program had moved or removed; three seeds of that kind were traced, in the crowded variant, and those twelve were not.

Six seeds still fail at 335ab90. One of them, 37917, is among the first 100,000. Every save's bytes are in some history.

| Seed | What happens |
|---|---|
| 45616474 | Two workstations write one leftover `x@`, and one moves it onto the name. The other's save and removal follow the id |
| 43240809 | After a hub restore, one program replaces another's save on the same workstation. The likely cause is that a folder's merge, which the restore undid, had taken its bases away |
| 56008976 | A file was open while a colleague renamed it, and another local program then made a new file at the name. The name shows that new file, and not the first program's later queued save, which the hub is holding |
| 37917, 44911388, 46884715 | A name shows the hub's file while this workstation's save there is queued. Not traced to a line |

The crowded variant failed 8 of 100,000 seeds at 6b71f35. Three had 45675963's symptom. Of the other five,
which were not traced, two report a buried save, two a hidden queued save, and one a late commit.

## A checker that could not fail

Four of the five bugs planted in this scenario were caught within about ten seeds. Showing a version
before recording it passed 2,000: a read, a crash and an offline start had to fall within one sync.
Crashing just after a program's answer, and starting offline, were not enough. What exposed it was a
thumbnailer that reads a file the moment it changes and again after each start. It is now caught in
about one seed of 200.

## Accepted at 8cbe9d0

A disk image taken in the middle of a write, and put back later, recovers the half under the id that
the finished save went on to use. The hub answers it as a repeat, and the next save replaces the
finished one with no conflict. It stays in history. A fresh id would instead give a false conflict
whenever such a disk is put back. The one-order checker allowed exactly this case. That excuse is gone, and
recovery now draws a fresh id.

## Judging by names

A review found that the checkers excused too much, so the failure rates above are lower bounds. The check
for empty or half files ran in 45% of seeds, two others covered two paths, and any run with an old disk or a
restored hub skipped five. They went by file ids, as the rules did, and so shared the rules' blind spot.

They were rewritten from the promises and the table of cases, before the new rules existed.

- `editing/witness.rs` notes at each system call what the program had been shown at that name.
- The hub applies each decided operation a second time, alone, on tables of its own. The feed shows only
  where a batch ends, and a breach can hide inside one. `checkers/names.rs` turns that into what each name
  held before and after. Reading histories at the end, as before, cannot tell which name a version had.
- Each step is judged at once, so a breach counts even if a hub restore later erases it.

On the old rules the new checkers fail 389 of the first 2,000 `editing` seeds and 189 of 1,000 `crowded`
ones, with the render nodes off. With them on, most seeds fail, mostly by a marker that overtakes its frames. The
six known seeds cannot be replayed, as the programs now throw other dice, but their symptoms are among
those: a queued save hidden (9), a save replaced unseen (213), and a removal that followed a rename (19).
Only a few of those were traced, and some will have been faults of the new checkers.

### Each change to a checker

| Was | Is | Stricter, or not |
|---|---|---|
| `check_bases`: at the end, by file. Any intention with that content explained a version, and one with no base explained anything | `check_turn`, `may_replace`: at each step, by name. A process with no base is held to its miss, its user's base, or what its workstation had met before it opened the file | Stricter. As before, anything may replace an empty file |
| It skipped files named `*1`, `*~` and `*@`, `saves_of_backups` and `moved_onto_backups` | No name is skipped. A program that renames a file to a backup's name is taken to have no base there | Stricter |
| It allowed the half save on an old disk | Gone | Stricter |
| It allowed any deletion of content that was a side anywhere | The content must be shown by the same step, and a program must have renamed that name away | Stricter |
| `check_refills`: two paths, no time warp, and not if joined, overtaken or preceded by a local save | `may_refill`: every name keeps its last version. An edit may not hide a colleague's deletion | Stricter. A program that has looked and found the name empty, unlinked the very version that it knew, or moved its own temporary file away, may fill it |
| `Names`: two paths never go back to an earlier save | Part of `check_turn`, for every path | Wider. A program may move old content back, which the two paths never saw |
| `mingled` excused any mark in a file that another local program had touched, from five checks | Gone. Programs that share a draft make one version, so a save is kept if that draft's content then or later is. A file that lost its name while open must be in a history, at least as unfinished | Stricter |
| Only a save's last step was owed | Every `fsync` and `close` is, for temporary files too, until a program there removes or replaces one with a temporary name | Stricter, except that `m.temp.wav` is new, and has that rule |
| `check_versions`: two paths, unless `left_empty`, `contested` or a time warp | `whole_reads::check_step` and `check_gaps`: every path. Each removal is judged by whether its own save refilled the name within 1.5 s | Stricter |
| `check_own_save`: two paths, no time warp, and only if the hub's version showed | Every path, also when the name shows nothing or another queued file, and straight after the save | Stricter |
| A lone writer's checks stopped at any time warp | They go on through hub restores. A disk that is put back has had a second writer, so its program starts on new names, and the old ones keep every other check | Stricter |
| `check_locked` skipped a conflict over a slow save's backup | It skips nothing | Stricter |
| `check_late_saves`: not with a time warp, `mingled`, a backup, or moved content | `check_lateness`: the first step that shows the content. Reservations are told apart by when they were granted | Stricter. Content that another rename sent is judged as that rename |
| None | A resolve or restore takes only what was seen; an unread replacement is announced; no needless conflict; markers follow their frames | New |
| `Order`, `Seen`, `Scopes::observe`, `check_view` | Unchanged | The same |

## Converging by names

On the merged rules 33 of 6,000 seeds failed. Tracing them, and then those of fresh ranges, gave these kinds.

| Fault | Rule now |
|---|---|
| A batch taken before a hub's restore was sent after it, ahead of the changes that it was built on | A batch carries the position at which it was taken |
| A local save cleared other processes' misses, so a colleague's later version was replaced on the user's base | The miss becomes that local version. A colleague's file that is moved there does not count |
| Withdrawing an unsent save, or removing a file, released every process that had it | Only the program that is finished with it, and its user |
| A rename that was a save at its target released the bases at its source | Only a scratch file named after its target does. Undoing a rename carries bases back |
| Any rename onto a temporary-looking name passed for a backup, and lost its base | Only if the names are alike, or nothing is known there |
| An empty frame made within two seconds of the old one's deletion was an edit | It is a deletion and a placeholder. A placeholder never follows a rename, and its rename carries no frame |
| A placeholder that took over a deleted file's history hid the deletion from a late edit | The deletion is read from history |
| A draft that an editor shared with a renderer was a render | Only if every writer is a renderer |
| A write to the backup, or its removal, between a save's two steps left the name empty | They are rebased on the copy |
| The writes to a replaced file were kept only at the release, after `close` had returned | At `close` and `fsync` |
| **Two names showed one node, so a save went to the wrong file:** after a hub's restore, or when verdicts came out of order | Resent changes get the nodes that their names show. Only a name's last verdict binds its node |
| A move decided after a restart was not kept for a hub's restore | It takes its content from the hub's entry |

A wrong guess: noting the deletion under a placeholder from what the name showed at `close`. That could be a colleague's newer
frame, which then became the base. It failed one seed in 250 at once.

Real Blender found one more. When two machines had both filled a frame, a third that had claimed it got EBUSY and died. A renderer
that has made its placeholder now joins the conflict, like a program that already has the file open.

### Each change to a checker or a program

| Change | Why | Stricter, or not |
|---|---|---|
| A rename that ends a save is recorded as a save even if its temporary file's draft has not been released, when the bytes are equal | Most such saves went unrecorded | Stricter |
| A `close` with nothing written since that handle's `fsync` is not a second save | It claimed the name back from another program's later save | The `fsync` is still owed |
| A save through a renamed handle ends `check_own_save` for its own draft's previous save | That one is superseded unsent, so it never got a verdict | Looser only until the next save there; both are still owed to history |
| `check_lateness` skips resolves and restores | Restoring an unfinished version is a person's new change, and no late save | Looser by that |
| Content that gives way to a placeholder counts as deleted | So it is for the hub when the steps come slowly | Stricter for a late edit, which must now conflict. A program with nothing loaded may fill the name |
| `may_refill`: appending to a placeholder counts as a miss, as reading one did | An empty creation is no content | Looser by that |
| `may_refill`: a deletion that a resolve chose counts as a colleague's for a process that has read nothing | The same deletion, chosen on another machine, already did | Looser by that |
| A save that followed a rename is judged by the writings at the name that it was saved at | `a/x` was mistaken for `x`, as the record has no folders | The same |
| A conflict may show an earlier content again if that is also the name's latest | Content can come back by a rename | The same |
| What a program moves to a name follows what its machine had removed there, as what it reads or saves does | A rename that was undone looked like an outdated refill | Looser by that |
| `Seen` skips a read at a name with a queued rename, as it did one with a queued save | The name shows what was renamed, while the file's newer version shows where a colleague put it | Looser by file id; no name goes back |
| The clerk reads and removes a killed clerk's `bin@`, and is a new process once killed | Writing over it unread is a conflict by the rules for misses. `check_locked` is unchanged | A change of workload |

## The last ten seeds

About one seed in 20,000 still failed. Five of the ten known ones were the rules' faults, and longer runs found more. Each
but the last has a test, which was seen to fail without its fix.

| Seed | Fault | Rule now |
|---|---|---|
| `editing` 71950 | Renaming a colleague's placeholder away hid their deletion from an edit | A placeholder changes nothing that its name remembers of content |
| `editing` 34840, 76888 | A conflict with a replaced folder's file showed that as current, and took the name back | If the base is the name's own last version, the save is current and the other is the side |
| `editing` 1000657 | A backup was based on the one that its workstation had removed, and conflicted with one that had come and gone | A backup at an empty name has no base |
| `crowded` 40415 | A save at the name of a removed copy was based on the original, and conflicted with its own workstation | The name remembers the copy |
| `crowded` 508260 | **Two names showed one node.** A node that left one file fell back to the file whose id it is | Every node that is released is kept apart again |
| `crowded` 517260 | A move decided after a restart was lost at a hub's restore, if its file had been saved since | It takes its content from the save that it moved |
| `crowded` 19835 | Taking back a placeholder's removal reset the name's bases, so an outdated save passed for a new file | That removal changes no base, and nor does taking it back |
| `crowded` 2021138 | **A save went to the wrong file.** Refilling a moved file's first name pulled its open draft back from a backup, onto a newer save | Only drafts that are still at the copy's name go with it |
| `crowded` 2054999 | **Two names showed one node.** A queued change brought a spare node from the last run, which was then made again | Spares count on from those in use |
| `crowded` 2006457 | A move back to a file's old name became a copy, which put old content there unchecked | That copy has the moved version as its base |
| `editing` 2040049 | A base in a former folder hid the version that had just been removed, so its author was not told | What was removed at the name comes first |

| Change to a checker | Why | Stricter, or not |
|---|---|---|
| `check_removed`: a save's conflict shows what its program removed unread | [The design had dropped that](a-save-belongs-to-a-name.md#a-wrong-guess-one-version-is-enough-for-a-name) | New |
| A process whose own draft had lost its name keeps what it knew (26034, 11228) | It replaced its own last save, and was held to its user's | Stricter: it is held to its own base |
| A `close` is no second save if that handle has not written since its `fsync` (56717) | Another writer's bytes were taken for its base | The same: that writer's `close` is owed |
| A save stops being "queued" once the hub shows what a second writer made of its draft (41771) | It was superseded unsent, so it never got a verdict | Looser only after that verdict |
| `check_gaps` leaves out removals made after the gap (40415) | A later, prompt save of the same version was blamed | Looser by that |
| A process that renames a file that has never been saved carries no base with it (22093) | It is not the file that it read, and C22 is about that file | Looser by that; its user's base still counts |
| A process with no base at a name may replace what it had read or saved, if a local program moved that there (58261) | Bases go along with a rename | Looser by that |
| An unlink and a creation are no save if the folder was deleted and made again in between (`editing` 54668) | C8 goes by the version present, and the hub had merely merged the two folders | Looser by that |
| A held change of a frame's attributes excuses a marker, as a held save does (75917) | The frame waits behind it, and S13 does not wait for held saves | Looser by that |
| A `close` is noted under a version only if the name shows its bytes (89286) | After an `fsync` that lost, a marker was made to wait for a colleague's version | The same |
| A process that renames a file straight back has a miss at the name that it only visited (76045) | The drive takes both renames back | Looser only for its own workstation's saves |
| A process may replace what it has itself renamed to a name (74265) | A rename over a file is a save there | Looser by that |
| A save at a name is not taken to follow a file of that name in another folder (65914), and a joined save removes nothing (2034246) | `check_removed` demanded the wrong content | The same |
| A name may show its machine's next save at that path (91268) | The folder had been made again, and merged | Looser by that |
| An empty file is not owed once a program there has removed it, or if the machine crashed before its release (2014634, 2058601) | The first holds no work, and the second is a stated limit | Looser, but any empty version anywhere used to satisfy this check |

The model's long bounds needed three corrections to its observer, and none to its rules: a conflict can be at the name that a save
followed a rename to, a miss goes along with its folder, and a removal is a plain deletion if the base is then moved to the name.
With the hub's memory of removals switched off, `check_removed` fails 4 of 2,000 seeds.

## The first million

A million fresh seeds from 5,000,000 left 55 failures at `713a715`. Traced side by side, with the eight that were already known,
about a quarter were faults of the rules. Each of these has a test that was seen to fail. None had lost content from history.

| Seeds | Fault | Fixed in |
|---|---|---|
| `crowded` 5053979, 5286721, 5629954 | Two programs with different bases shared a draft, which kept the first one's. After a hub's restore, the second replaced a version that it had never read | `919c71f` |
| `crowded` 5129611 | Two sides of a conflict had one operation's id, so **choosing the moved file chose the deletion** | `678cc84` |
| `crowded` 5193662 | A conflict left out the version that its save had removed unread | `678cc84` |
| `crowded` 5054993 and four more | A renderer's empty frame counted as a save when its user had a base there. The first fix brought a deleted frame back, which a fresh seed found | `f64975b`, `e351c2f` |
| `editing` 5435057, 5581159 | An outdated program unlinked an unsent file, and so lost its base | `ba0e931` |
| `editing` 5647645, `crowded` 5850066 | A lone writer moved a file back to its old name, and conflicted with its own deleted file | `374d38e` |
| `editing` 5501531 | A workstation's second placeholder gave way to its first | `485ea52` |

Most of the rest led to changes of the checkers (`6cd3fc3`, `45143d4`, `2b15dc5`, `b77507e`, `a4912d2`), nearly all of them looser.
[review.md](review.md) has a second reading of those.

One fault is understood and not fixed. A queued move that turns into a save gets a new id, so a disk that is put back sends the move
again, and the hub sees no repeat. Keeping the id while the move is unsent was considered, and would miss a rename that is withdrawn altogether.

A second million, from 9,000,000, left 28 at `75efc65`. So failures fell from one seed in 180 to one in 18,000, and then to one in 35,000, but they have not ended. What is left
often needs a hub or a disk that goes back in time, or several programs on one workstation at one name.

## A base that said two things

`Base::Unread` meant both "tell its author" and "this may follow a rename", while an edited base had a second form that stays at its
name. So a program that filled a name which its workstation had emptied, without ever reading the file, followed a colleague's rename and
**replaced the renamed file** (`editing` 9111001). The seed showed only because the save was half written. A whole one passed every
checker, as its author was told. Looking for siblings found one that no seed had shown: writing over a leftover `x@` followed it to `x`.
Both now use `Base::RefilledUnread` (`1f1ce11`).

Four other seeds (9214510, 9477637, 9735764, 7101328) had one cause, in the checker. A program read a new file that its workstation then
removed before sending it, and saved at the empty name. The checker held that save against a version of the name that had left long before.
Keeping the unsent version as the base was considered, and would make a conflict with a file that nobody there could have seen. The
checker now gives such a program the grounds of that file's writer (`256f6aa`), which also covers the older case of a rename that is undone.

Later millions showed two more faults of the rules. Both made a needless conflict, and each has a test that was seen to fail.

| Seed | Fault | Fixed in |
|---|---|---|
| `editing` 43058349 | A miss in a new folder replaced what the program had read in the folder that it merged with | `a37fff4` |
| `editing` 43411016 | A subfolder counted as its own former folder, so a file that had been deleted at a name came back as current | `699f0a0` |

The rest were the checkers'. Most assumed one program for each draft, or one folder for each path.

| Change to a checker | Seed | Stricter, or not |
|---|---|---|
| Appending to a placeholder is a miss, also once that has been deleted | 9871675 | Looser, unless the name had an empty version |
| A killed creator may add to what a second writer of its draft saved | 40005201, `crowded` 45043928 | Looser only if that content is still whole |
| An appender has the grounds of the unsaved rewrite that it joins | 43219505 | Stricter if that program was outdated |
| A renamed temporary file is late only if its bytes were written under the reservation | 40213692 | Looser by that |
| A name may show a later save, or a killed program's, from a folder that has merged with its own | 40354032, 42465472 | Looser by that |
| A miss does not count against a file that was deleted here in a folder that has merged | 43164439 | Looser by that |
| A program with nothing loaded may fill an empty name through a deleted folder | 42355921 | Looser by that |
| A queued save need not show after a crash, if its letter case was changed | 40117503 | Looser by that |
| No notice is owed for what a lost disk had deleted | 40334377 | Looser by that |
| A version that a replaced folder makes a side is no save on itself | `crowded` 40499958 | Looser by that |
| Any call's miss allows replacing a file that had been removed here and put back | `crowded` 41414549 | Looser by that |
| A save is not prompt if another file was removed from its name between its steps | 42222452 | Looser by that |

One change was wrong. Calling `m.temp.wav1` a temporary name made seed 42253263 pass, but another program had moved that file there
while it was open, so its save really was lost. The drive now keeps it (`858fdea`). `ecc4ea1` took that excuse back, and narrowed
the ones for letter case and for prompt saves.

`crowded` 45098819 is traced and not fixed. Two workstations make the same rename, and on one it turns into a copy because the old name
is refilled. A program there that had read the file now has the copy as its base. The copy loses a conflict to the same bytes, and
after the resolve that program's save conflicts needlessly. Nothing is lost.

## What only the hub can know

These faults had been traced and left. In most, a workstation had settled something by its own view, and the view turned out wrong.

| Seeds | Fault | Rule now |
|---|---|---|
| `editing` 5306359, 9574667; `crowded` 4044367, 9027431 | **Half a file became current.** Its name had shown no content, but the removal that emptied it came to nothing: a refused rename, a placeholder that met a conflict, a hub's restore | The save says that it was cut short, and the hub keeps it as unfinished if it would replace content (`a1c1293`) |
| `editing` 5777633; `crowded` 5558924, 9724486 | A disk that was put back made a rename that its later life had taken back. So did an unlink, which no seed had shown | The next change at the name lists such steps, and the hub records them as done (`5434216`) |
| `editing` 5013030, 5212661, 9782553; `crowded` 4018246 | A program that joined a new file's draft gave it its own base, so **the outdated program that had begun it saved with no conflict** | Writers who know different versions leave a draft no current base, in any order (`dca6a96`) |
| `editing` 4073794 | **A save was in no history.** It had a temporary-looking name, and another program deleted it within two seconds | Only the program that saved it, or an ancestor, may withdraw it (`7d499b2`) |
| `editing` 9434502; `crowded` 4054525 | A folder that had merged was sent again under its old id, which hid the saves queued in it | It is remembered under the id that it merged into (`a0624f5`) |

For half files, dropping the base on the workstation was considered. It needs no new field, but freezes the file in a conflict, and forgets
that the program was outdated. For steps taken back, so was comparing operation ids on the hub, which fails across a restart, and sending
each step as an empty operation, which adds one to every save by unlink or rename.

Two were the checkers'. In `editing` 9472227 the missing save was an empty `close` that a crash caught before its release; the frame was in
history. In `crowded` 5887814 a workstation that was cut off still showed what the hub had had before its restore.

In `crowded` 2064130 and 42198799 a restored hub got a slow save's removal before the save's base was sent again, so the conflict left out
the removed version. The hub ordered the two by its log. Clocks cannot be trusted with that, so a removal now names its program's base if
that is outdated. And in `editing` 70000619 a resolve chose a placeholder, and the name forgot the content before it.

## The model's long walks

300,000 walks of twelve calls had never passed. They were not too large: five ended in a counter-example.

| Counter-example | Fault of | Now |
|---|---|---|
| A program finds a file missing and renames its folder. That is refused, as another folder has the name, and the program replaces the file there | The model, **and the drive,** where any base was lost so | Bases stay at the path that a folder was refused (`9a75433`) |
| A refill whose base is the name's last version has missed one in a replaced folder, and the name goes back to that | The model. The ledger had been mended already | The refill is current, and the other is the side |
| Two in which a folder's move turned a miss into a read | The observer | A miss stays one |
| A move became a copy, and arrived after a newer version had been deleted there | The observer | It counts as a person's move |

The first fault is one that the simulator's checkers could not see, since they forget what a program knew when its folder changes.

## Equal bytes, and what a crowd does to one name

Of about 40 `crowded` failures that were traced in one round, four were faults of the rules that are described here. In each, the
workstation **forgot something between two steps of one program's work**. None lost content from history.

| Seeds | Fault | Rule now |
|---|---|---|
| 9797500, `editing` 9645958 | A creation that took an unlink back erased its program's miss. If a colleague's frame came before the claim was saved, the fill replaced it | The miss counts against any later version (`6e47070`) |
| 42011454 | When one writer of a new file was killed, the other lost its miss too | Only the killed one's base goes (`1665d08`) |
| 40275649 | A crash forgot that an editor had written into a renderer's draft, so the next render replaced the painting | That is recorded at the first write (`7712e1c`). Until it is synced, a crash can still lose it (40031249) |
| 40415053 | A move back that became a copy was judged only while the first move was still queued | The move itself says that it goes back (`77b9441`) |

The rest were the checkers', and most had one of two causes. **The record goes by content and by a name without its folder,** so it took
one writing for another that had equal bytes, `a/x` for `x`, or a copy for its original. And **it knew less than the program did:** of a
read that failed, of a save that another writer made of a shared draft, or of the newer version that a rename carried. Each change names
its case in its commit. Nearly all are looser, by the case that they name. The one for markers is also stricter: it goes by the holds that
the sender had heard of. A record keyed by version would end the first cause, and was not tried.

A wrong guess: a base that goes along with a rename matched the target's version in 41186480, and looked like a fault of the drive. But a
base only ever names content that its program has read or helped to write, so that save replaced nothing unseen.

A harsher variant was tried, with more editors, no lone writers, and more restores and old disks. It failed 6 of 222,000 seeds, no more
than twice the usual rate, so it was not kept. Three of those six were not pursued. Each needs a hub's restore, and all contents stayed in
history: a missing notice, a needless conflict after two folders merged, and a save over its own workstation's that was not traced.

## A second review of the checkers

Someone who wrote none of them read every change to a checker or to an existing test since `c1db377`, and `fed167a` and `7040ae1`.

**Method.** The simulator of `c1db377` and today's were built on the same drive. Their counts are equal over 1,000 seeds of `editing` and
of `crowded`, and so are 20 whole traces: the workload, dice and faults have not changed. Each of the nine planted bugs of `editing` and
`crowded` is caught by the same seeds of 300 (109, 286, 122, 215, 56, 21, 1, 1 and 38 of them). That proved little, as it held for the
excuses below too. What found them was to **build each commit's checkers on the drive of `c1db377`, and replay the seeds that had ever
failed.** Its faults are real ones, so a seed that stops failing there names the commit that excuses it.

| Change | Verdict | Now |
|---|---|---|
| `413ce03`: the backup of a temporary name is one too | **Hid a lost save,** in `editing` 4073794 and 42253263. The drive was mended for both | Reverted |
| `23cc1b1`: a rename may carry its own machine's newer version | **Hid the rename that an old disk repeats** (S7) | Not if a lost disk had emptied that name. 5558924 and 9724486 are caught again; `editing` 5777633 is not |
| `e3fc5b9`: a crash forgets who wrote into a render | Any lost record was an excuse, which hid the fault of `7712e1c` in `editing` 41342447 | Only a crash that took that editor's record. No case allows even that; the write was never acknowledged |
| `3a1a849`: a crash may undo a change of letter case | Also after the call had returned (S2) | Only until it returns |
| `2a23e1d`: no floor from before a restore | R3 was off until the drive chose to list a folder | Only for versions from before the restore |
| `6666cb0`: a save is interrupted by another file | Also by a later removal of its own content | Not by that |
| `ebcb155`: a save through a deleted folder | Could follow a colleague's unseen content | Only its own workstation's |
| `ba3e450`: an appender has the truncator's grounds | A wider copy of `433cda9`, which no known seed needed | Removed |
| `885ac1d`: no notice for what a lost disk deleted | Right: the content left by a deletion of its own | A narrower rule was tried, and was wrong |

The simulator's other changes stand. Two are wider than they need be. `5d82cfb` makes a process doubt its bases at every name when one is
in doubt. `dcaa3ce` relies on a notice for the folder, and does not check that it was sent. In the model of names, the observer judges a
late save at the address that the hub's rule gave it (`c53a2bf`), so it cannot fault that rule's choice.

Chaos excuses no more than it did, under the faults that it had. Of its new excuses, one goes beyond the cases: while the uplink is cut, a
congested or starved holder excuses a failed read of warmed footage, though R5 promises it. EMFILE cuts a save short as ENOSPC does (S14).

The test of a late reader is **looser**. It no longer works between reads (`a8a8267`), and it runs alone. Its limit is unchanged, but it
no longer shows that a copy which is short of processor is taken for a player, and takes the link. A version that discounted what the
store called playing (`b893a6d`) took the store's own word, and was reverted. The other tests that changed are as strict, or follow a
change of design.

## A claim that was never saved, and a deletion that was undone elsewhere

Two late faults of the rules. Each left every content in history, but made no conflict where one was owed.

| Seed | Fault | Rule now |
|---|---|---|
| `editing` 47231106 | An editor filled a renderer's claim before its release had come. The renderer counted as an author, lost its miss, and later replaced a colleague's render (C19) | A renderer that has written nothing to a new frame has made a placeholder, whichever came first |
| `editing` 46472673 | A deleted file came back in a second folder at the same path, which then moved. Its old name took that for a rename, so a slow save there became a new file (C11) | If a name's last version was followed by its deletion, a save on that version contests it, wherever the file is now |

For the second, updating the old name's last version when the file comes back was considered. It would let saves commit that conflict
today. The chosen rule only adds conflicts. Its price is one for a slow save whose file a colleague has renamed, deleted and restored.

## A borrowed base, and a name emptied at another path

**`crowded` 47359434 was real.** A program renamed a file away and made it again, just as a colleague moved it. Its draft then showed as a new file,
but kept a base that follows the move. A second program that truncated it was judged as at an empty name, borrowed that base, and replaced a
version that it had not read (C2). It is now judged against the version that the draft will replace. A first test did not show the fault: the
colleague's move must arrive within the two seconds that the rename waits.

**`editing` 47252278 was the checker's** (C12). A save through a deleted folder filled an empty name in the folder that had taken its path. That
name had been emptied before the folder was moved there, so the emptying was no step of this save. The checker now allows only that case more.

## An appender's base, and two saves in folders that merged

**`crowded` 49387542 was real.** A program refilled a name on an outdated base, and a second one appended to its draft, having opened the newest
version. The save kept the first one's base. That is a conflict, until a restored hub makes the old version current again: then it committed (C22).
An appender now counts as a writer that knows the version present, so the writers disagree, and the save is a conflict whichever version the hub has.

**`crowded` 49073836 was the checker's** (C6). A program saved `a/x` and `b/x`, the hub merged the two folders, and its user kept the first save. The
program then replaced its own last save at `a/x`. The checker remembered only the later of the two, and now counts the last save in each folder.

**`crowded` 49490715 is real, and left.** Two workstations made one rename onto a name that a third had just filled, so one version became two sides.
A resolve kept the colleague's. The program here had read that very version, but its base had become the other side, so its next save
is a needless conflict. Both contents are kept. A fix would let more saves commit, which is the riskier direction.

## A rename away and back counted as a read

**`crowded` 49152010, 49428431 and 49483115 were real** (C8), and lost no content. A rename looks its new name up, so a program that renamed a
colleague's file away and back had a miss there, which became a base when the file returned. If it then removed the file and slowly saved
another, the author was not told. That base is now marked unread when the name is emptied, unless a user has a base there. The first try marked it
even over a user's outdated base, and a renderer's claim then hid that base: a test of C21 lost its conflict. A claim now turns it back into a miss.

## Eight million seeds

Each round ran fresh seeds, half `editing` and half `crowded`, on the newest commit, while the last round's were being traced.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `54a7830` | 40,000,000 | 1,001,000 | 16 |
| `f2da9e2` | 41,000,000 | 987,000 | 8 |
| `885ac1d` | 42,000,000 | 966,000 | 11 |
| `4b4beaa` | 43,000,000 | 987,000 | 9 |
| `2f100ec` | 44,000,000 | 952,000 | 4 |
| `9cbf074` | 45,000,000 | 672,000 | 4 |
| `b4bd2a3` | 46,000,000 | 504,000 | 1 |
| `0f37fdc` | 47,000,000 | 1,008,000 | 5 |
| `9b04c28` | 49,000,000 | 1,001,000, and a batch that aborted | 7 |
| `5c80da5` | 50,000,000 | 187,500 | 2, which fail at `b4bd2a3` too |

The rate fell from 28 in a million to about 6, and has stayed there. More than half of the late failures were faults of the
rules, and most of those have two programs in one draft. One rule for what a shared draft is based on would be worth more than further rounds:
`opening.rs` now has a chain of cases for it.

The aborted batch was noticed only because its count was missing. In `crowded` 49097320 a workstation's own move of `b` into `a` was shown
while its mirror still had `a` inside `b`, so a program that removed the tree recursed until its stack ran out. The simulator now reports
that. **The fault is not fixed,** and how long the view stays so was not traced.

## The guard's long tail

At `68450a8`, fresh seeds from 100,000,000 failed 18 times in 36,000 of `crowded`, 6 in 22,000 of `editing` and 50 in 66,000 of `calls`.
In all, 743,800 ran while the rules were being mended, each on the newest commit. The real faults are O33, O37 to O41, H34 and H38 in
`bugs/`. Most were one mistake: the guard let a save through because it expected the hub to refuse it anyway.

`crowded` 83001601, a needless conflict at `dd24090`, already passed at `68450a8`, and was not traced.

**Speed.** A release build runs about 16 seeds of `editing` or `crowded` in a second of one core, 56 of `calls` and 3.5 of `office`. The profile
is flat, with nothing quadratic: the ledger takes a quarter, as each entry is applied three times. So a million of the first two take 17 core-hours.

**Checkers made stricter.** The guard's sentence also judges `editing` and `crowded`. A child's append inherits its parent's loads. A turn
under a lock must give a notice. A read is doubtful only beside an open backup. The leave to open a frozen file ends with the next save there.

**Checkers that allow more,** each for a seed that was traced:

| Case | Seed |
|---|---|
| After a rename that moves only a draft, a program that had the last save may replace what the rename might have | `crowded` 82000636 |
| A rename that makes a version is a save of that content, which a colleague may have made too | `crowded` 100056865 |
| Anyone may delete a backup whose content a conflict shows | `crowded` 100200806 |
| A writer's turn needs only that it and its ancestors never read the file, and its lock follows a rename | `calls` 100021728, 100390677 |
| A peek is a load after an earlier peek, also across a crash (C24) | `calls` 100109029 |
| A rename of an open file is judged when it is made, and not by the file's first write | `calls` 100020312 |

**`calls` on the old drive.** The scenario and its checker were copied into `87b3e4c`, with reads noted as that mount noted them. Only
replacements with no notice counted. With whole reads, whole saves and resolves alone, 5,000 seeds passed. Each row adds one kind of call
to those, and its first failures were read to be that bug.

| Bug | Calls added | Failed |
|---|---|---|
| O1 | Renames | 12 of 300 |
| O2 | Appends | 53 of 149 |
| O3 | Opens and locks | 3 of 300 |
| O4 | Opens to append, then truncation | 20 of 300 |
| O5 | Peeks | 44 of 300 |
| O6 | Opens, and so reads of a draft | 4 of 5,000 |
| O7 | Children | 22 of 300 |

**Tried, and not kept.** The stand-in for the mount was made to keep bytes aside for every shared draft. That ended its false halves, and five of
5,000 `crowded` seeds then failed. One was O40. Three were conflicts after two programs had shared a draft: in two, a program's base moved to the other's
later save. One, a queued save that was not shown, was not traced. That rate would fail CI by chance.

## The seeds that were left

Twelve were traced on `5bd5b80`, where they still failed. Three were faults of the rules: O48 to O51. One was the reservations' checker, which
judged a resent save by the restored hub's term, and now takes the term from the history that first had it. One is the stand-in's false half.
The other seven ask too much, and [the manual](../docs/testing.md#the-simulator) lists them. Their checkers were not loosened.

`crowded` 100376992, a lone writer that was resent out of order, is **not traced.** It passes, with traces of one length, on each of five commits
from `3a2deee` to `4ca0745`, and on `5bd5b80`. The build that failed was not found.

The stand-in that keeps bytes aside was run again, and failed 5 of 6,000 `crowded` seeds from 100,612,600. Two were W42. In the other three,
100614468, 100615365 and 100618312, an appender shared a draft with an outdated program that then emptied it. A draft has one base, so the
append became a side too, as the manual says. The stand-in can be kept once the checker allows that.

Fresh seeds then found O53, H46 and H47. Trying every short sequence of steps found more than seeds did: it showed three variants of O48
in 14 seconds.

## The first million

Fresh seeds from 300,000,000 ran for an hour and a half, each batch on the newest rules. The real faults are O54, O59, O60, O63, O66 and O67 in `bugs/`. All six
were overwrites, and all but O60 and O66 came from `calls`. `crowded` 310089161 is a lone writer whose changes were sent again out of order, which had been
seen once before and lost.

**Checkers that allow more,** each for a seed that was traced. Every planted bug is still caught.

| Case | Seed |
|---|---|
| A save's copy under a temporary name is deleted with no notice (C25) | `calls` 100346118, 201021705, 300407242 |
| An append to a draft that was renamed while empty is the renamer's deed | `calls` 100608420 |
| A turn lasts while a draft that was locked is open | `calls` 100480831 |
| Renaming another's identical copy over a file makes it one's own, and a writer has loaded what it rewrote | `calls` 100601819, 201023390 |
| An append to an empty version replaces nothing | `calls` 300003141 |
| A name that has only an unsaved draft is free | `calls` 300109298 |
| A rewrite that moves with its file to a free name replaces nothing there, unless it began there | `calls` 300132224, 300480354 |
| A user who only appended, and lost, has not had the file | `calls` 300337656 |
| A save that follows a rename is judged where it was saved | `crowded` 100663996 |
| A colleague's restore is no render, and a renderer may have had a miss that the witness has forgotten | `crowded` 100583905, 310089443 |
| A new file conflicts with what a refused rename left | `crowded` 100689101 |
| A program may delete its workstation's version that it had itself, and replace its own scratch content | `crowded` 202008739, 310054721 |
| Putting the same content back needs no notice | `crowded` 310015975 |
| The stand-in for the mount publishes a half when one of a draft's two writers is killed | `crowded` 100714997, 212004251, 310002856 |
| An exempt deletion is not blamed on an earlier one that was taken back | `editing` 320025781 |
| A file that is opened under two reservations may outlast the shorter | `editing` 320027348 |

## The next seeds

678,000 fresh seeds from 400,000,000 ran for under two hours on a busy machine, and 32 failed. With the seeds that O71 had left, they showed O82, O83,
O85, O86, O93 to O97, O102, O103, H73, H74 and H76. Four were a fault of O70's fix, within minutes of it. Printing every change to the bases at one name,
on the commit where a seed fails, found most causes at a glance.

Four now pass and were not traced to the end: `editing` 400439997 and 400518619 and `crowded` 400577369, each after a restore, and `calls` 400480953, which
looks like O97. In 400577369 a workstation still showed a lost file 0.14 s after it had given up waiting for it.

**Checkers that were wrong.** With the first two mended and the drive unchanged, their seeds pass and the others still fail.

| Case | Seed |
|---|---|
| A save that follows a rename to another folder was judged by a deed at the same name there | `crowded` 330010950 |
| The last program to empty a name may open its frozen file, also once its folder has merged | `crowded` 310262094 |
| A rename that moves only a rewrite is its renamer's deletion, and not an earlier one that was taken back | `calls` 400367570 |

**Stricter.** An append to an empty version may replace no content. `calls` seldom makes one, and a planted fault was caught by other deeds first, so this
check has not been seen to fail.

The last two columns are the part of that search that ran with the fixes up to O97.

| Scenario | Seeds | Failed | Latest seeds | Failed |
|---|---|---|---|---|
| `editing` | 66,000 | 4 | 18,000 | 1 |
| `crowded` | 136,000 | 8 | 36,000 | 3 |
| `calls` | 476,000 | 20 | 126,000 | 1 |

## The last seeds

The seven seeds that still failed at `31f7993` now pass, and each takes its old course up to the step that broke. Five were faults of the rules: O71, O103 and O111.
The other two asked too much, as did three fresh seeds. Others showed O118 and O119.

| The checker now allows | Seed |
|---|---|
| After a restore, a marker passes a frame that `status` shows as held for a reservation. It knew only of the hub's holds | `editing` 400398163 |
| A program that never had a frame fills a renderer's claim, which has already replaced a colleague's render | `editing` 400399552 |
| The author of a version that is replaced unread is told, in that step, by the notice for a doubted load | `editing` 510000501 |
| A file that was made while a colleague had its base away from the name conflicts with that version (O106) | `crowded` 610023854 |
| A rename onto a lock's name is not blamed on an earlier append of the same content | `calls` 610097508 |

Rendering frames again after their deletion was said to give conflicts. It gave none in 1,792 combinations of style, deleter, renderer, claim and delay
(`rendering::c20_frames_that_were_deleted_*`). A render that races a colleague's deletion does conflict, as any edit does, and a deletion waits two seconds to be sent.

[The manual](../docs/testing.md#the-simulator) has the last million. `calls` 641020337 passes at `f6ae0411` and fails at `5ed9e98e`. Whether that is a regression, or only another course, is not known.
Its other three untraced seeds fail on both.

[A checker that began with no excuses](a-checker-with-no-excuses.md) goes on from here.

## A stuck queue, and 294,250 more

**`editing` 7100509 was the drive's.** The hub lost history twice. After the first loss a folder was made again and merged with a colleague's. A folder inside it was then made again
under the parent's old id, which the hub knew only until the second loss. The drive would not make that id again, as it had merged, so both changes were sent for ever.
The parent's id now follows the merge (`o182_*`).

**`editing` 630 was the simulator's.** A program read a file and renamed it to its backup, the hub lost that rename, and the program saved without loading what was back. H41 and `u20_*` demand
that conflict, but the checker knew the rule only for a name that had been found empty. It judges the same saves as before, and for these it now requires the conflict.
With the drive's guard taken out, the seed fails again, as a silent replacement.

Fresh seeds then ran in rounds of 5,000: 2,500 of `calls`, 875 each of `editing` and `crowded`, 675 of `recording`, 50 of `collecting` and 25 of `office`.
Every scenario began a round at the same seed, from 1,000,000,000 to 1,000,580,000 in steps of 10,000. The last round stopped after `crowded`.

| Build | Rounds from | Seeds | Failed |
|---|---|---|---|
| 970b66c2 | 1,000,000,000 | 23,375 | 2 |
| That, with the first two fixes of the drive | 1,000,040,000 | 15,000 | 1 |
| That, with all the changes up to 083fcafb that this section describes | 1,000,070,000 | 59,125 | 2 |
| 5bd3532b | 1,000,190,000 | 41,750 | 1 |
| d9aaff37, before its last rebase | 1,000,270,000 | 90,000 | 2 |
| **43ec88b8** | 1,000,450,000 | 65,000 | 0 |

So 200,000 on one commit was not reached. No failure lost a save's content. All eight were run again at 43ec88b8, where the last four below still fail.

| Seed | Fault of | Cause, and the fix |
|---|---|---|
| `calls` 1000000528 | Drive | A program loaded `f.new`, renamed `f.a` over it and refilled `f.a`. The name recalled `f.a`, so the file passed for a backup, and the program's deletion of a colleague's later version was only told. A file that it had loaded at a lasting name is now no such backup |
| `calls` 1000020989 | Drive | A program whose user had missed a version rewrote the file, and read its own bytes back after another save had hidden that version. This first read gave it the version as a base, which it later replaced with only a notice. It now starts as far behind as its user |
| `calls` 1000051074 | Checker | It took a conflict's side at `f.tmp` for a backup, and so judged the side's loss only when the last real backup was replaced. It now judges it when the side is dropped |
| `editing` 1000250385 | Checker | Two lost folders merged, and the recovered saves of a file in each met in one conflict. It asked for one order among both files. Each folder now has its own, in a file with such a conflict only |
| `calls` 1000111606 | Checker, **left** | A colleague's `f.tmp` was renamed away. An unsent file then came and went at that name, and a program that had only peeked at the unsent one created `f.tmp` anew. The checker never saw the unsent file, and takes that for the second step of a save |
| `crowded` 1000140579 | Checker, **left** | A publisher replaced a version to which another user of its workstation had appended, after loading it. That user got an ordinary notice, and the first author a quiet one. The guard's checker accepts only ordinary ones |
| `crowded` 1000340307 | Probably the checker, **left** | An empty file was missing for 41 ms of a save. A neighbour had been closed just before, and its release seems to have come after the rename, which makes the empty file its marker. The trace does not show releases |
| `crowded` 1000360394 | Drive, **left** | The needless conflict of [O132](bugs/O132-two-needless-conflicts.md), after a lock's holder was killed in a slow save |

The three checkers that were left could only be mended by allowing more. Each fix of the drive has a test that failed before it; those for fresh seeds are in `traced.rs`.

`editing` 880009604, the needless conflict that [O180](bugs/O180-failing-seeds.md) left open, still fails. Its program had read both `A/x` and `b/x` before a colleague deleted `A` and gave `b` that name.
By its trace it meets the rule in `Memory::inherit` that such a program may hold the older file, which is the safe guess.

**Wrong guesses.** In 1000020989 the simulator first seemed to have lost an append's bytes, but the write was a rewrite. The first change for 1000250385 gave each folder its own order in every
recovered file. A reviewer saw that this was weaker than the seed needed, and 8f4916d1 narrowed it.

**The checkers' changes.** Five planted bugs failed the same numbers of the first 50 seeds at 970b66c2 and with the changes for 630 and 1000051074: 19, 6, 48, 23 and 27.
Recovering saves in reverse order failed all three seeds that it was tried on, with the first change for 1000250385.

## Release 2

Fresh seeds ran in rounds of 5,000: 2,250 of `calls`, 1,000 of `twins`, 750 of `crowded`, 600 of `editing`, 325 of `recording`, 50 of `collecting` and 25 of `office`. Every scenario began a round at the same seed, in steps of 10,000.

| Build | Rounds from | Seeds | Failed |
|---|---|---|---|
| Within minutes of 49c80f18 | 2,000,000,000 | 200,000 | 87 |
| c0e7813f, with the first fixes below | 2,100,000,000 | 80,000 | 10 |

So 200,000 seeds have not passed on one commit, and the last fixes had only the seeds below and a few hundred more. No failure lost a save's content. The simulator does not compare contents, so it says nothing of those rules.

| Seeds | Cause | State |
|---|---|---|
| 58 of `twins` | Four ways to take a colleague's equal file ([Y14](bugs/Y14-a-duplicate-was-nobodys-work.md)) | Fixed |
| 16 of `editing` and `crowded` | Reading back made a publisher of an editor with numbered backups ([Y19](bugs/Y19-software-upgraded-in-turns-ran-old-code.md)). Seven were traced | Fixed |
| `calls` 2000080062 and 2100121968 | It also did of a program that had only appended. The second was not traced to its end | Both pass |
| 6 of `crowded`, and its seed 1042 | Two who made the same rename became twins, and then conflicted needlessly | Fixed |
| `editing` 2000340585, `crowded` 2100000352 and 2100130275 | Needless conflicts, not traced | The first passes now, and the second does not |
| `calls` 2000180147, 2000252204 and 2100001494 | A program loaded `f.tmp`, renamed another file over it and refilled that one's name, as a save with a backup does. Its deletion of a colleague's later `f.tmp` was then only told | **Left** (`traced::known_bug_o180_*`). Filters that take turns through one backup's name need that rule |
| `crowded` 2000030230, 2000340104, 2100090469 and 2100150205 | A user who had never loaded a frame replaced it unread, the hub lost that, and they did so again | **Left.** It is a save by someone who never had the file, but the checker goes by their lost one |
| `crowded` 2100050062 and 2100130348 | A workstation replaced its own version after the hub had lost a later one | **Left**, and not traced further |
| `crowded` 2100010317 | A publisher whose user had read back its own save | **Left.** The rule allows it, and only the checker of `calls` knows so |
| `calls` 2000200082 | The checker's blind spot of 1000111606 | **Left** |
| `crowded` 2000090316 | An empty file was missing in the middle of a save, as on release 1 | **Left** |

No excuse was added. The publisher's lost every ending of a name but a number.
