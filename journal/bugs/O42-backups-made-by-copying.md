# O42: backups that are made by copying conflicted

**Seen.** Two people took turns at a file in vim, with `backup` and `backupcopy=yes`. The third turn froze `notes.txt~`.

**Cause.** vim writes that backup afresh, and never reads the last one. So its user was behind at that name, and nothing marked the save as a backup.

**Fix.** At a backup's name, the hub lets one copy of the file's versions replace another (`apply/copies.rs`). Both are in that file's history, so
nothing is buried.

**Test.** `sibling_names::o42_*`.

**Cost.** A few more look-ups for a save whose name looks like a backup's. An ending that replaces the extension, as in `cut.bak`, is not covered.
