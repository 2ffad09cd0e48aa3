# O180: about one fresh seed in 5,000 fails

**Found by** the simulator.

**Showed.** Of 166,400 seeds from 700,000,000, on three builds, 34 failed. All but `crowded` 700033147, a needless conflict, also fail at bde55f6c. Most break never-silent where two Unix users share a workstation, as `calls` 700000205 and 700003582 do at bde55f6c. Others are unloaded takes at scratch names, and needless conflicts. One, `editing` 700016409, showed other bytes than the workstation's own queued save.

**Cause.** In 13 the checker seems to blame the wrong user for a resolve; four of those were traced. In the two `calls` seeds above, one user renames a file that another has open. The rest are not traced.

**Fix.** None tried.

**Test.** None. A change to the rules alters what these seeds do.

## Every known seed, traced

| Seed | Fault of | Cause, and the fix |
|---|---|---|
| `crowded` 730002369, 730002977, 730005239, 810004030; `editing` 730003007 | Checker | It blamed the wrong Unix user: see [U3](U3-owners-checker.md) |
| `editing` 810002403 | Checker | A renderer's open found no frame, waited five seconds for a listing, and then met a colleague's. The checker had not counted that miss, and called the conflict needless. It now does |
| `editing` 700016409 | Checker | The bytes were no wrong ones, but an append that a crash had cut short, which is kept. Their folder had merged with a colleague's, and after the restart the checker could not ask the drive about the old node. It now also compares the nodes that it recorded |
| `calls` 77120023 | Drive | `mv new f` goes by the program that wrote `new`. One that had only renamed a file over `new`, and peeked at `f`, passed for that, so an outdated user got a notice and no conflict. Such a version now has no writer who speaks for it |
| `calls` 730003207 | Drive | Refilling `f` made its earlier rename to `f.tmp` a backup, and the program stopped counting as a reader there. But it had since saved and read another `f.tmp`, so its deletion of a colleague's version was only told. That now happens only while the name still shows the backup |
| `crowded` 730003316, 810001803 | Drive | A program that had missed another Unix user's save based each later save on the version that it had known. If the other's save became a side, and a resolve rejected them all, the next queued save committed over what had been chosen. After one such save, it may no longer replace that version |
| `editing` 730004363 | Drive | A save that came back after lost history had no proof, so the hub forgot whose work it had appended to, and did not tell them of its deletion. The proof is now remembered with the save, and its ids follow the recovered versions |

**Wrong guesses.** 730003316 was first put down to the checker, as the program only replaced its own earlier save. But the manual makes the last save the base, and the save undid a person's choice, so teaching the checker to allow it would have been an excuse. 730003207 was put down to the resolve before it, which had nothing to do with it. Printing each change to one process's base, with its caller's line, found it at once.

**Cost.** `tool f a; mv a b; mv b f`, where `b` existed, now conflicts if the user was behind, where it gave a notice. Each remembered change takes a few dozen bytes more.

**Test.** Each of the drive's four faults is in `traced.rs` under its seed's number, and failed before its fix.

## Batches of fresh seeds

The aim was 200,000 on the final rules. A seed of `editing` or `crowded` takes about 0.15 s of a core, and the machine was far overloaded, so that was not reached.

| Build | First seed | Seeds | Failed |
|---|---|---|---|
| 990f25c7 | 810,000,000 | 500 each of `crowded`, `editing` and `calls` | None |
| 990f25c7 | 810,001,000 | 6,000 each of those | 810001803, 810004030 and 810002403, all above |
| The mended owners' checker alone | 811,000,000 | `calls`, stopped unfinished | Unknown |
| With the four fixes of the drive | 811,000,000 | 10,000 `calls`, 4,000 `crowded`, 4,000 `editing` | None |
| The same | 812,000,000 | 20,000 `calls`, 6,000 `crowded`; `editing` stopped unfinished | `crowded` 812001057 |
| edd80307, with the rule for cuts | 813,000,000 | 5,000 `calls`, 2,000 `editing`, 2,000 `crowded`, 3,000 `recording` | None |
| edd80307, with X1, E36, U5 and X2 | 814,000,000 | 8,000 `calls`, 2,000 `crowded`, 2,000 `editing` | None |
| d1b17ad2 | 815,000,000 | 5,000 `calls`; 1,500 each of `editing`, `crowded` and `recording`; 500 each of `collecting` and `office` | None |

**Left.** 812001057 is a needless conflict. A save was queued at an empty name, the hub lost history, and the save then conflicted with the version that it was based on. That is the drive's deliberate answer after a loss (U35), and nothing is lost. Neither the drive nor the checker was changed for it, so such a seed still fails. No seed checks X1 or E36, whose calls the simulated programs do not make, nor U5's stricter proof.

## 200,000 seeds on fa9c9c32

At least 31 failed. The record kept only the last eleven failures of a batch, and the second of `crowded` filled it.

| Scenario | First seed | Seeds | Needless conflicts | Other failures |
|---|---|---|---|---|
| `calls` | 820,000,000 | 60,000 | None | 820044288, 820044635, 820050333, 820052165, 820057083 |
| `editing` | 820,000,000 | 15,000 | None | None |
| `crowded` | 820,000,000 | 15,000 | 820000141, 820004554, 820005144, 820008007, 820011255, 820011774 | 820005086 |
| `recording` | 820,000,000 | 10,000 | None | None |
| `collecting` | 820,000,000 | 2,000 | None | None |
| `office` | 820,000,000 | 1,000 | None | None |
| `calls` | 820,100,000 | 40,000 | None | 820107531, 820125497, 820138752 |
| `editing` | 820,100,000 | 20,000 | 820103599, 820105862, 820115354 | 820110735, 820117169 |
| `crowded` | 820,100,000 | 20,000 | 820102649, 820104906, 820108360, 820111972, 820112450, 820113344, 820117696, 820118430 | 820104157, 820104703, 820110771 |
| `recording` | 820,100,000 | 17,000 | None | None |

`calls` 820044288, 820044635 and 820050333 fail in the same way at 990f25c7. All 31 were traced on 9b08aa06.

| Seeds | Fault of | Cause, and the fix |
|---|---|---|
| The 17 needless conflicts | Drive | [U20's fix](U20-refill-after-a-lost-rename.md) held back everyone who had a base at a name of a lost rename, also those who had read or saved the file there since. It now spares those |
| `editing` 820110735 | Drive | While the workstation looks for a file that has left, and the hub does not answer, it lists the old name with no file behind it. A search that waited for a folder's listing never ended if that listing was given up, as when the folder is deleted. So a frame that was later deleted stayed listed, and gave EIO, online. Such a search now begins again |
| `crowded` 820110771 | Drive | A user who had missed a version saved over their own queued save. To make that a conflict it was given the version that they had last loaded. A loss of history and a resolve brought that one back, and the save committed. It now gets a base that no version has |
| `calls` 820044288 | Drive | An open, outdated draft went along when its file was renamed over another, and kept its base. A conflict had shown that very version again at the new name, so the draft committed there, past its renamer's guard. It now loses its base |
| `calls` 820050333 | Drive | A program renamed `g` over `f`, which it had read, and filled `g` again at once. That made `f` a backup, of which nobody counts as a reader, so its deletion of a colleague's later `f` was only told. A file that it knew at a lasting name is now no backup |
| `calls` 820052165, 820057083, 820107531, 820125497 | Ledger | A file was renamed away and back, and both steps conflicted. The second side took the move's id, and only saves recorded their authors. Its mover was there only as an owner whose work had been seen, so its deletion gave a quiet notice. A move now records its author too |
| `calls` 820044635, 820138752 | Checker | An empty file was renamed over work, by its owner in one and by a loader in the other. An empty file has no mark, so the checker blamed whoever had last emptied that work, or nobody. It now knows the renamer |
| `crowded` 820005086, 820104157, 820104703 | Checker | A process wrote over `x@`, where it had saved before and had never read. The manual goes by the process, and the owner was told. The checker noted no save at a scratch name, so it went by another program's read. It now notes them, for that process and name only |
| `editing` 820117169 | Checker | A save at a path that another folder had had conflicted with the last version there, as the manual says. The checker took that version for one that the save had put at the name. It now judges the save's own right to the empty name |

**Wrong guesses.** 820110735 looked like a fault of node ids, and 820117169 like a silent replacement. The first fix for 820050333 spared no lasting name at all, and gave `backup/f.hip` a needless conflict.

**Test.** Each fault of the rules has a test under its seed's number, in `traced.rs` or `own_view.rs`, which failed before its fix. Most of these seeds now take another course before they reach their fault, so their passing shows little.

**The checkers' changes.** Ten planted bugs were run on the first 60 seeds before and after, and failed the same numbers: 16, 3, 0, 26, 7, 26, 4, 38, 33 and 52. The third, `forget-ancestors`, fails 6 of 400.

## Fresh seeds after those fixes

Each thousand has 500 of `calls`, 175 each of `editing` and `crowded`, 135 of `recording`, 10 of `collecting` and 5 of `office`. Failures were mended at once, so the rules changed between batches, and 200,000 on the last was not reached.

| First seed | Seeds | Failed | Cause, and the fix |
|---|---|---|---|
| 830,000,000 | 14,675 | None | |
| 840,000,000 | 29,995 | `crowded` 840006004 | A process found a name empty, another's open brought a colleague's frame back there, and the first moved that aside and passed for a publisher. A miss from before the move is now a base |
| | | `calls` 840011342 | An outdated program emptied another's unsaved refill, and went by its base. A conflict had brought that version back. It now brings its own "no file" |
| 850,000,000 | 10,675 | `calls` 850001377 | A program read what it had put aside, and then refilled the old name, which made it no reader of the first. It now stays one |
| 860,000,000 | 9,985 | None | |
| 870,000,000 | 6,000 | `calls` 870001433 | A colleague renamed a file that a shell had open to append. A new file at the old name cleared what its user had missed, and the shell then rewrote the open one. That is now a conflict unless it had loaded the version |
| 880,000,000, with all of these fixes | 33,675 | `editing` 880009604 | **Open.** A needless conflict. A program read `b/x`, a colleague renamed `b` to `A`, and its save went on a base that it seems to have had at `A/x`. That is not traced to a line |

All five fail at 9b08aa06 too. Each of the first four has a test in `traced.rs` that failed before its fix.
