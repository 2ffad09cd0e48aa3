# A checker that began with no excuses

It has since gained [some](../docs/testing.md#what-the-checkers-excuse). The seeds that are left open below were [traced later](bugs/U2-rare-seeds.md).

The commits between 01544c6b and 197ce191 were folded into the latter, so the ids given here for them no longer resolve.

## The problem

The simulator's checks of notices had grown with the rules, and allowed what those allowed. So seeds passed in which unread work was replaced
and nobody was told. `checkers/owners.rs` states one sentence: a version's owners are told whenever another person replaces or deletes it,
unless that person had loaded it. It was written before the hub's rule, and goes only by the marks that programs wrote and read, and by the feed.

On 01544c6b's rules, with one Unix user, and with that release's notices for a whole folder counted as covering it:

| Scenario | Seeds, all passing the old checkers | Fail the new one | Without counting resolves and restores |
|---|---|---|---|
| `calls` | 5,000 | 3,737 | 1,368 |
| `editing` | 1,000 | 368 | 280 |
| `crowded` | 1,000 | 404 | 144 |

That was the checker of b8e44cee. Its first version failed 963 of those `editing` seeds, mostly by its own fault.

## Each change to a checker

| It had demanded | Why that was wrong |
|---|---|
| A notice though the program that made the backup had loaded the file | Making a backup is the first step of replacing |
| A notice for work that had only been renamed, when its old name was refilled | It is still in the tree, or on its way there |
| A conflict's notice for each later side | One notice covers the conflict |
| A load before the truncation, or before the append that takes work over | The save is what replaces |
| A new notice for a frame committed in the same log entry as the folder's notice | That notice arrives after both |
| A notice to the first writer, after a loader had restored their version | The restorer has taken it over |
| A notice when people replaced their own work, which a queued change had hidden from them | It did not know who had replaced it |
| A second notice for a backup, or one for a backup that a loader had made (C25) | It forgot the first when the work showed elsewhere |
| The guard: a conflict for `tool f new; mv new f` after the tool's peek | C26 gives a notice |
| No conflict under a lock, after a holder was killed in a slow refill | The file is now deleted then, so C11 applies |
| That a queued `X` show after a merge with the same machine's later `x` (`editing` 630019910) | They are one name (N2) |
| A second notice for the backup of a late creation (`editing` 710001463) | It did not see the sides of a file with no version. It now checks those too |
| A conflict for a save over the program's own earlier one, which a loss of history had brought back (`editing` 710000066) | It had only appended since, and that moves no base (C24). The checker now allows any program its own earlier save after a loss, which is wider than that |

The lone writer stays with the first user. With two it conflicts with itself, as each is the other's colleague.

## What it found in the new rule

Each has a test in `leftovers::` that was seen to fail without its fix.

| Fault | Fix |
|---|---|
| One user empties a name, and the owner's refill takes that step back | The save carries both users. The first attempt covered only unlinks and moves to a free name |
| The same, when that refill is renamed over another file | So does the deletion |
| A second rename reaches the hub before the first, so the owner is not passed on | An operation follows the one whose version it keeps unloaded |
| A backup is left out, and then renamed | The hub records its owners all the same |
| A crash forgets a draft's second user | That is stored |

With these and the checker's corrections, failures in `calls` went from 51 in 1,974 seeds to 7 in 60,000.

## The old seeds

`calls` 641020337 and 642541132 were O127. 640046490 was [O29's fix](bugs/O29-same-rename-needless-conflict.md), and so was 630543920, which had been
taken for the checker's fault. `crowded` 640014556 needed a rename that was sent again to a restored hub, and nothing sends one now.
Seeds take another course on today's simulator.

## Narrowing the exemptions

At f34c35af, 11 of 66,000 fresh seeds failed, and two earlier ones. Two were mended in the checkers, as above, and three remain.
Each fix here has a test in `leftovers::` that was seen to fail without it.

| Seeds | Cause | Fix |
|---|---|---|
| `calls` 700048422, 710010425, 710035726 | Unread work was renamed to `f~`, and became a side. `f` was absent, so it counted as kept. Once `f` was back, the same version passed for a copy of its history, and went untold | Whether a version is a copy is decided once, when it is made |
| `calls` 710013775, 710036655 | Work began at `f~`, and passed for a backup once `f` had had its content | The same |
| `crowded` 710002652 | `mv x m.temp.wav` and a new `x` made a backup, which just went | Only a name that is a backup's of its file is exempt |
| `editing` 710001463 | Another Unix user wrote over a side. Its author had heard only of the conflict | A side goes untold only by a resolve |
| `calls` 710051942, 710057278 | A program emptied an unlinked file that it still had open. That counted as a fresh start at the old name, where it had appended to a colleague's version unread | A fresh start needs the name to show no version |
| `calls` 720013388, found afterwards | An open file was renamed over a colleague's. Reading it then proved a load of theirs | It proves nothing |

Wrong guesses: that being a side was the first kind's cause, and that 710002652 was the checker's fault.
Deleting the exemption for copies was not tried, as vim with `backupcopy` would then warn at every turn.
The cost is a needless notice for a colleague's leftover temporary file, and one for each copied backup that an earlier release made.

The next 53,000 seeds, from 720,000,000 and 721,000,000, failed once, as in the last row.

## Six more seeds

At 3093dd8d, 4 of 45,000 from 730,000,000 failed, and three earlier seeds. Two of them, `editing` 730000712 and `crowded` 730000842, were an unfinished save
that named no user. After that fix 1 of 45,000 from 740,000,000 failed. Each fix below has a test in `leftovers::` that was seen to fail without it.

| Seed | Cause | Fix |
|---|---|---|
| `editing` 710002218 | A folder is deleted, and the hub leads its saves to another at that path. A program saves `X` by the old folder, and deletes a colleague's `X` by the new one. The queue took those for two names, so the deletion overtook the save | A change waits for earlier ones of its name in any folder that has gone |
| `calls` 700028476 | A second user renames the first's work over a file, which counted as loading it | It is a peek, as for a colleague's |
| `calls` 710008015 | Two programs write `f.tmp`, the second over the first. The first peeks at `f`, so `mv f.tmp f` passed for its trim | No writer speaks for a save that several wrote |
| `calls` 730032067 | One user reads an unsent file, and another renames it away. The first then knew nothing of the name, so a peek at a colleague's new file there was a base | That user keeps the base, as if the file had been sent |
| `calls` 740009836 | A handle was opened to append. Another writer gives the draft its own base, and the first then rewrites it, on that base | A rewrite always brings its writer's base |

**`calls` 730003479 was the simulator's fault,** though it had been read as a lost Unix user. The drive records a draft's second user, and has the open wait for the disk.
The mount and `editing` wait; `calls` did not, so its program wrote before its open could have returned. It now waits. No checker changed.

## Six more

Of 80,000 fresh seeds of `calls`, from 750,000,000 (before those fixes, and replayed after them), 751,000,000 and 752,000,000, three fail the guard. None fails never-silent.
The first two were found before `calls` waited, and may take another course now.

| Seed | What happens |
|---|---|
| 750003127 | One user appends to a colleague's file, reads it all and deletes it. A second user, who had missed that version, creates the name anew. The drive takes the deletion for a colleague's, which frees the name. The checker takes it for the first half of a save |
| 750018443 | One user's blind append follows a colleague's rename. A second user appends at the new name, where nothing says whose work that is, and then renames another file over it |
| 752009216 | A program reads an unsent `f.tmp`, which hides a colleague's. Once the first is renamed away, it appends to the second, its child reads all of that, and it deletes it |

Each needs a blind append to a colleague's file and then its removal, on one workstation. No ordinary work is known to do that, so none has a special case.
The rate was 2 in 30,000 before the fixes and 1 in 50,000 after, which chance could explain. Bases that are kept by name have a long tail, which is why the hub's rule stands behind them.

Once the simulator ran [the mount's rules for reads](one-room-for-guesses.md), 1 of 48,000 more failed, from 760,000,000 and 761,000,000. It fails without those too.
`calls` 760007627 breaks never-silent, but by its trace the checker is wrong. A user renames their own file away and refills its name, and that save follows a colleague's rename.
The checker allows such a refill only at the old name, so it blames a second user who had resolved a conflict there. The checker was left as it is.

Then 10,000 each of `editing` and `crowded` were run, from 762,000,000. Three failed, each of which also failed before the six were fixed.

| Seed | What happens |
|---|---|
| `editing` 762008398 | Saying who had given a command also stored it, so it was sent again after a crash. The hub repeated its old grant, and the workstation showed a reservation that had ended. **Fixed,** with a test: a start drops any stored command |
| `editing` 762006880 | A slow save is killed after renaming its file away. The next holder of the lock file finds the name empty, and its new file goes by an old base. The conflict is needless |
| `crowded` 762008542 | Two workstations each make a backup of one version, the first after loading it. The second, made unread, is later replaced untold, as any backup is. The checker excuses only the first |

## What still fails

Those six were taken up again, with four from 60,000 seeds of `calls` from 800,000,000, and two from 150,000 more from 810,000,000.
750003127, 762008542 and 762006880 no longer take the same course, so they were judged by their traces above.

| Seeds | Whose fault | Now |
|---|---|---|
| 750018443 | The rules': a file that a colleague renamed forgot which user here had saved it | That goes along |
| 752009216 | The rules': an append made a process forget that it had read another file there | It stays a reader |
| 810047369 | The rules': another user's removal was kept by version, and a newer one came to the name | It also counts by name |
| 810128260 | The rules': a renamer's load spoke for the user who wrote the scratch file | Each user must have loaded it |
| 750003127, 800014023, 800022203 | The guard's checker took a machine for one person. Creating at a name that a colleague has emptied is allowed | It knows who emptied the name. A process with a base of its own is still bound |
| 760007627, 800013707 | The owners' checker blamed whoever had once taken the work away, and not the loader or owner whose save replaced it | A save at a name that the work had left is its maker's |
| 762008542, 800044069 | It excused one backup of work that a loader had set aside, and not a second | Any, until an ordinary name shows it again |
| 762006880, 801006774 | Needless conflicts | Open: [O132](bugs/O132-two-needless-conflicts.md) |

Each of those three changes excuses something, so five planted bugs were run on up to 150 seeds before and after. They failed the same numbers: 56, 29, 46, 11 and 2.

Afterwards, 1 of 50,000 seeds of `calls` from 820,000,000 failed, and none of 12,000 of `crowded` and `editing`. In 820010944 an owner is told when a resolve drops their work, and is not told again when
its backup is replaced. Backups just go, so the checker seems wrong there. It was left as it is.

At 6df9b110, with two of those excuses narrowed, 3 of 100,000 from 830,000,000 break never-silent. **They are not traced.** In 830015054 and 830073854, one Unix user takes another's work
on the same workstation. 830079559 is at a backup's name.
