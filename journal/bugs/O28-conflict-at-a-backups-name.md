# O28: a conflict at a backup's name blocked later saves

**Seen.** After two people saved one file offline, `notes.txt~` or `shot.blend1` had a conflict of its own, and every program that makes that
backup got EBUSY. After a first fix, every run of the promise check still showed it for slow saves.

**Cause.** A rename was a backup only if the name was refilled within two seconds. Later it went as a move, which takes the file itself to the
backup's name: its history, a colleague's newer save, and the edits that follow it there and conflict. Removing a backup that had been left out
also counted as deleting the colleague's.

**Fix.** A rename to a backup's name is the first step of a save if its process has read or saved the file, or if the name is a temporary one
such as `f~`. It goes as a copy of the version that was seen, and a deletion at the file's own name. So history and conflicts stay there, as when
a program unlinks and creates. The hub lets a backup replace an earlier backup of its file. An outdated deletion does nothing if the file there is
a backup, or if the version that it saw was refused.

**Tests.** `o28_*` in `crates/drive/tests/rules/sibling_names.rs`. Four tests that expected the history to leave the name, or a conflict at `f~`,
now expect them to stay. One that is about a real move uses another name.

**Tried.** Keeping the move, and excusing what it carried, case by case. Three cases were left after two attempts, and the history still went.

**Left.** Seen once since, under load, and not traced. One program had the file open and had written in place, while another on the same
workstation saved as vim does. The first one's `close` and the removal of `f~` came within a millisecond, and `f~` ended in a conflict between that
save and the deletion. Nothing was lost. Making the calls one after another does not show it.

**Cost.** A program that has read a file and renames it to `.bak` for good leaves its history in the trash, and a colleague's edit then conflicts
instead of following. `mv f f.bak` is still a move. A slow rename onto someone's real work at such a name is a conflict, as it must be.
