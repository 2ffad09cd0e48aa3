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

None is traced. `calls` 820044288, 820044635 and 820050333 fail in the same way at 990f25c7. The other two of that batch, and the first seven of `crowded`, pass there,
but a change of the rules alters what a seed does, so that does not show them to be regressions. The one needless conflict that was looked at, 820000141, follows a loss of history.
There are far more of those than in the batches above, so the later changes to what a lost rename forgets are the first suspects.
`editing` 820110735 lists a frame as one file and opens it as another. `editing` 820117169 and `crowded` 820110771 are silent replacements.
