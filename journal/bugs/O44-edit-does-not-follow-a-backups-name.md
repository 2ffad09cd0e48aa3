# O44: a rename to `.bak` or `.old` that was meant for good was taken for a save (partly fixed)

**Seen.** A program read a file and renamed it to `f.old` while a colleague edited it. The edit conflicted at `f`, where both should apply, and
the history went to the trash. A file manager's preview counted as such a read. 87b3e4c did not have this.

**Cause.** The fix for O28 took every rename to a backup's name, by a process that had read or saved the file, for the first step of a save.

**Fix.** People choose the endings that are words, too. Such a rename is now a move, unless its process has just saved a scratch file for that
name. A preview is no read. A refill within two seconds still makes one save, and a kill still leaves the file (O31).

**Tests.** `o44_*` in `crates/drive/tests/rules/sibling_names/first_steps.rs`. Three tests of slow saves through `f.bak` again expect what they
did before O28 was fixed.

**Left.** When the wait ends, a rename for good and the first step of a slow save are the same calls, so the name has to decide. Each wrong
guess has a `known_bug_o44_*` test, and neither loses content.

- A rename for good to a name that ends in `~`, or by a reader to one that ends in a number, goes as a copy and a deletion.
- A program that renames to `.bak`, and only creates the new file over two seconds later, moves its history there, as `mv` does.

Sending every such rename as a move was tried for O28, and froze backups.

**Cost.** The second of those.

**Tried, and undone.** A longer wait, which would have made the second rarer; see [O43](O43-slow-save-shows-no-file.md).
