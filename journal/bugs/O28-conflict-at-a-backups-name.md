# O28: a conflict at a backup's name blocked later saves

**Seen.** After two people saved one file offline, `notes.txt~` or `shot.blend1` had a conflict of its own, and every program that makes that
backup got EBUSY. After a first fix, every run of the promise check still showed it for slow saves.

**Cause.** A rename was a backup only if the name was refilled within two seconds. Later it went as a move, which takes the file itself to the
backup's name: its history, a colleague's newer save, and the edits that follow it there and conflict. Removing a backup that had been left out
also counted as deleting the colleague's.

**Fix.** A rename to a backup's name is the first step of a save if the name is a temporary one such as `f~`, or if its process has read or
saved the file and O44 does not except it. It goes as a copy of the version that was seen, and a deletion at the file's own name. So history and conflicts stay there, as when
a program unlinks and creates. The hub lets a backup replace an earlier backup of its file. An outdated deletion does nothing if the file there is
a backup, or if the version that it saw was refused.

**Tests.** `o28_*` in `crates/drive/tests/rules/sibling_names.rs`. The next case's is in `sibling_names/first_steps.rs`.

**Tried.** Keeping the move, and excusing what it carried, case by case. Three cases were left after two attempts, and the history still went.

**A second cause** looked like a race between a `close` and the removal of `f~`, and was none. A program's outdated save had carried its base to
`f~`, as a reader's. Once a colleague's backup had passed through that name, the program counted as having missed it, and its later removals of
`f~` were judged by the old version. So its own backup stayed, or conflicted if another program had written to it. Now a process that makes a
backup is no longer a reader of that name. Random runs of three programs showed it 49 times in 12,000.

**Cost.** See O44. `mv f f.bak` is still a move. A slow rename onto someone's real work at such a name is a conflict, as it must be.
