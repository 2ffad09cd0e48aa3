# Y14: the second of two equal new files was nobody's work

**Found by** an independent test of release 1.

**Showed.** Two people copied one clip to one name. The first then deleted or replaced "her" copy, and the second's went untold. A rename of one took the other's file, the second's mode and attributes vanished,
and `restore --at` trashed it. Two holders of a new file's lock drew the same number, and so did `s` and `S` become one file. Over SMB, the two people's mounts gave the file different inode numbers, so share modes did not hold.

**Cause.** The duplicate was only a row of history, and either operation stood for the file. The check for a lock asked only whether the hub's file was locked as the save was sent.

**Fix.** From the ninth edition a duplicate is an ordinary version, so its author owns it and every query counts it. The hub keeps with it a list of the earlier *twins* (`ledger/src/apply/duplicates.rs`).
A change that knew only one twin touches only that one: a save conflicts, a deletion leaves the file to the others and is told, and a rename makes a copy. The file goes once every author has deleted it.
The file has the extended attributes of both, and stays executable if either made it so. A file that was saved under its lock, or is spelt otherwise, conflicts.

**What two ordinary versions do not give.** They protect only the second author. His own queued `rm` is based on the current version, and would have deleted the first's clip.
So a workstation marks what it queued before it knew the verdict on the file's creation (`precedes_verdict`).
The new scenario showed at once that this was not enough: a marked deletion was taken back by an unmarked refill. So the workstation also remembers such a version for a while.

**Deleted.** The rule for read-only twins, which this covers. It stays for earlier editions' logs.

**Tests.** `duplicates::y14_*` in `drive`, and the simulator's scenario `twins`. `n7_*` and the ledger's `c14_*` asserted the old rules, and were changed.

**Cost.** The first author must read the file before replacing it, as after any colleague's save. History no longer says `duplicate` for new ones. An SMB client's new file that joins another's history takes that file's inode number as it commits.

**Found on the way.** With no rule for read-only twins, the ledger's random test took another course. A save that had missed a version in another project became a side of a file that was in the trash. It now gets a file of its own.

**Four more, from fresh seeds.** About one seed of `twins` in 700 failed, first 1185.

| Seed | Cause | Fix |
|---|---|---|
| 1185 | The verdict came when the refill was closed but not yet queued, so it seemed to have seen the other twin | Such a save counts too |
| 2000000981 | A crash forgot that the verdict had come late | It is on the disk, with the name's bases |
| 2000000063 | A colleague had deleted the twin that its author then renamed, so the rename took a third person's | It makes a copy, whenever the current version came as a duplicate |
| 2100090251 | The second author had saved the same bytes again, which ended the twins | Equal versions since the duplicate count too |

**The same rename.** Two people who both renamed `y` to `x` became twins, so the next save of either conflicted, which it had not in release 1 (`crowded` 1042). If the source has already left its name, the second rename is only noted in history, as before (`y14_two_who_*`).

**Left.** The second holder of a new file's lock still reads its own zeros, and only its save conflicts. A file that is still open when it becomes a twin keeps its own inode number.
