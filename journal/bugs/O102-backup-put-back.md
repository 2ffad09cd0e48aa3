# O102: a colleague's file that is renamed to a backup and back counts as loaded

**How it showed.** `calls` 400461591. A user ran `mv f f~; mv f~ f` on a colleague's file, and later replaced it unread. Nobody was told.

**Found by.** The simulator.

**Cause.** Making the backup is a save at the backup's name, and that record was carried back.

**Fix.** If the rename is undone within its two seconds, it is a peek for whoever had not loaded the file at either name.

After the wait the backup is a version of this workstation's, and at first nothing said whose work it held. Now O70's rule covers backups too: the rename is a peek for whoever
had not loaded the file, and the hub records the writer.

**Tests.** `renamed_unread::o102_*`. Those for the slow case were seen to fail. Another checks that turns at a file with up to three backups tell nobody anything.

**Cost.** One small row on the hub for a backup of a colleague's version that is sent before its save.
