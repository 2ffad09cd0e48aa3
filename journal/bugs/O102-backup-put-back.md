# O102: a colleague's file that is renamed to a backup and back counts as loaded (fixed within the wait)

**How it showed.** `calls` 400461591. A user ran `mv f f~; mv f~ f` on a colleague's file, and later replaced it unread. Nobody was told.

**Found by.** The simulator.

**Cause.** Making the backup is a save at the backup's name, and that record was carried back.

**Fix.** If the rename is undone within its two seconds, it is a peek for whoever had not loaded the file at either name.

**Left.** After the wait the backup is a version of this workstation's, and nothing says whose work it holds. O70's fix leaves backups out, since every
save by vim or Blender makes one, and marking those changes how they replace each other. That was not tried for lack of time. The content stays in history.

**Tests.** `renamed_unread::o102_*` and `known_bug_o102_*`.
