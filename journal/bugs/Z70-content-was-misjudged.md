# Z70 to Z73: the comparison of contents misjudged four ordinary cases

**Found by** an independent test of the fix for [K1](K1-a-discarded-read-let-an-outdated-save-commit.md). The first three came with that fix, and were in no release.

| | Showed | Fix |
|---|---|---|
| Z70 | Bob set one shot to `done`, and Ann honestly set another to `wip`. Counts of lines made that an undoing, and it conflicted | Like lines of text are also told apart by the last unique line before them. A save that keeps every change in its place commits |
| Z71 | `git checkout` conflicted after `git status`, which had done its reading for it | A process that has never had the file, and keeps its own lock file open, is taking a turn |
| Z72 | An honest save put back 40 paths of its own machine, which outweighed the one line that it kept | In text, any line that is kept spares a process that has loaded only the colleague's version |
| Z73 | An outdated save made the colleague's change in another place, and passed for keeping it | One that puts back all of their changes in their places is suspected |

**Also.** Where two Unix users knew a file, as behind a gateway, a save was compared with its own user's last one, so an undo conflicted. The mount now remembers who made its latest changes, until it restarts (`users::k1_*` in `drive`).

**Tests.** `z70_*` and `z72_*` in `programs/src/undoing.rs`. Z71 has no test here yet.

A shared date was dealt with in [the second attempt](../content-is-evidence.md#the-second-attempt), as was `tar` (Z124).
By content it is just like an honest save that keeps their edit and puts back its author's name. Like lines with no unique line between them are still only counted.
