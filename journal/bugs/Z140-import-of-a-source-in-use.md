# Z140 to Z154: an import exits 0 with less than it says

**Found by** an independent tester of the operator's tools. Z141 and Z142 came with [release 2's fixes](Y15-import-trashes-and-moves.md), and release 1 has the others.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| Z143 | After the hub had lost history, another import brought nothing back | Every difference in the drive was put down to its people | The import remembers the hub's position. If that is lost, it forgets each file that the drive neither has nor has built on |
| Z140, Z151 | A push during an import left a branch without its commit, and half a transaction came without its journal | The walk listed one folder long before another | A marker, a database with a journal, or a repository's file outside `objects` comes only as the survey found it. The survey ends before the walk begins |
| Z141 | A new database arrived beside the log that an earlier one had left, and its first open destroyed it | Only a replacement looked for the drive's journal | A new name and a move look too |
| Z149 | With `--overwrite`, a database and its log came, and the first open put the old one back | The drive applies a copied journal only to a new file | That switch no longer excuses a journal |
| Z147 | `DONE` arrived beside frames that were deleted or in conflict | Only this run's problems held it back | Those do too |
| Z144 | A drop folder's next `DONE` never came | It had the bytes of the last, which a colleague had filed away | Another file at a free name is new, if it is a marker or `--keep-deleted` is given |
| Z145 | A hash list was trashed, unnamed, after a `touch` beside it | A new time counted as a replacement | The bytes decide, and such a marker is named and counted |
| Z150 | `--keep-deleted` left an old branch in force after `git gc` | It skipped that check | It fails as the default does |
| Z142 | After the upgrade, a move left a colleague's edit behind | Release 1's rows have no file's id, which was learnt only from the current version | It is learnt from the file's history |
| Z153 | Renumbered shots left their edits behind | Only a name that had gone could be a move's origin | So can one that another known file has taken, and the moves go in the order that frees their names |
| Z152 | A new file conflicted at a name that an import had just emptied | The importer's own base still applied there | Every order forgets it |
| Z154 | The source's mode reached a colleague's own file | Attributes went by path | They go by the file's id |

**Not chosen.** Refusing every file that has changed since the survey needs no knowledge of git. But every import of a folder that is still being filled would then fail.

Z153's other half stays: `mv latest v001; mkdir latest` is not followed, and frames of the same names conflict. It looks just like an editor's backup, and following that would carry a colleague's edit to the backup's name, with no conflict. Two files that swap names are replaced, and not moved.

**Z153's fix broke an import (Z183),** as the next tester found. The drive took `mv final old; mv recut final` for a save with a backup, so `final` had another id, and its later deletion was ignored. The ids are now read again after the moves. Two folders that swap names still make conflicts (Z184).

**Cost.** After lost history, an import also brings back what people had deleted in the drive. A new file in a folder that the drive has already takes a lookup for each of SQLite's journals. What release 1 imported has no position until the next import.

**Tests.** Those in `import::wholes` and `import::catching_up` with these ids. Each failed without its fix, but for `z153_an_edit_does_not_go_with_a_backup`, which guards the half that stays.
