# Z140 to Z142: an import exits 0 with part of a whole

**Found by** an independent tester of the operator's tools. Z141 and Z142 came with [release 2's fixes](Y15-import-trashes-and-moves.md).

| Id | Showed | Cause | Fix |
|---|---|---|---|
| Z140 | A push during an import left a branch whose commit was missing | The walk listed `objects` before the push, and `refs` after it | A marker, a database with a journal, or a repository's file outside `objects` comes only as the survey found it. The survey ends before the walk begins |
| Z141 | A new database arrived beside the log that an earlier one had left, and its first open destroyed it | Only a replacement looked for the drive's journal | A new name and a move look too |
| Z142 | After the upgrade, a move left a colleague's edit behind | Release 1's rows have no file's id, which was learnt only from the current version | It is learnt from the file's history |

`--keep-deleted` also left an old branch in force after `git gc`, and now fails as the default does.

**Not chosen.** Refusing every file that has changed since the survey needs no knowledge of git. But every import of a folder that is still being filled would then fail.

**Cost.** A new file in a folder that the drive has already takes a lookup for each of SQLite's journals.

**Tests.** `import::catching_up::z140_*`, `z141_*` and `z142_*`. Each failed without its fix.
