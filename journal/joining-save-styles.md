# Joining the steps of a save

## The problem

vim renames a file away and creates it again. Blender writes a temporary file and renames twice. tar
unlinks and creates. Sent as they happen, these have no base to check, colleagues see the file
missing, and history follows the old id into `x.blend1`, to be deleted with it.

## The choice

The step that empties a name waits two seconds in the queue, and the step that refills it takes it
back. With no wait, 18 of the 68 scenario tests fail. Syncthing also delays deletions, by a
minute (`users/syncing.rst` in syncthing/docs); a mount sees the steps as they happen, so it needs
far less. A temporary file that has not been sent is withdrawn, so the hub never hears of it.

The kernel's inode must follow each rename while the hub's id stays with the name, so the two are
separate, with a table of the exceptions.

## The backup

The first plan was one atomic operation that made the new version and the backup together. But vim
calls `fsync` before it deletes `f~`, so every save would have committed a backup and then a
deletion. So the backup is a save of its own, and one with a temporary name is delayed like any
temporary file and cancelled unsent.

At first every backup was delayed, and colleagues saw Blender's two seconds after the save. Now any
other backup moves behind its save in the queue and goes in the same batch, which is one log entry.
Making the two wait for each other where they stood was rejected on paper: a folder's move queued
between them could wait for the backup while the save waited for the move. The save waits only for the
backup's receipt, and only two seconds, since old content may still be on its way from another office.

Two people who save one Blender file offline also both make `x.blend1`. A second conflict there
would block the next save, which begins by unlinking it. So a backup that would conflict is left out;
its content is in the file's history. So is one whose predecessor a colleague has renamed: it used to
follow the id, and overwrote `approved.blend`.

The independent check found that a slow refill can bring back old content. A removes a file that B had
saved unseen; B puts another at the name and takes that away too; A's refill then conflicts with the first
file. Forgetting the removal once another file has had the name would end that, but B's unseen save would
then be buried with nobody told, and a workstation that was offline could not know. It was left at first, since the
conflict is open and every content is kept. That was too easy: the check then met it in two ordinary rounds,
once through a plain save of a deleted file. The hub now remembers which file last left each name, at one row
a name, and a conflict there brings back that file's content. [slow-saves.md](slow-saves.md) has what followed.

## Across a crash

A restart used to send a waiting unlink at once, since nothing on disk said whether the hub had had it.
The independent check met that in an ordinary round, as a save that deleted its file. Now the queued step
carries the bases of the name that it emptied, and loses them on disk before it is sent. A step that still
has them at a start waits again, for two seconds more than usual, as the first call may wait that long
for the hub. Without the bases, a shell's refill would have overwritten a colleague's unread save.

An old copy of the disk can hold as waiting a step that was sent later. Online, the fresh listing shows
that, and the step is not taken back. Offline it cannot be known. A copy made within those two seconds,
started offline, and refilled within four, gives a needless conflict or a save under the renamed file's
name. Refusing to join offline would have split every such save after a plain crash, which is far likelier.

Asking what is on disk after each call found a worse fault. The unlink was synced, but the create that
took it back waited up to 10 ms to share a sync, so a crash there deleted the file in mid-save. The test
of S4 had hidden that by making another save before its crash; one now cuts the power after every call of
every style. Such a create is now synced before it
returns, which costs vim and tar one more sync when they replace a file.

A clean stop still sends the step. Holding it would keep a script's last `mv` from colleagues until
that machine's next start, which may never come.

## A temporary file that is cut short

Two cases meet here. S4 wants a killed replacement kept as unfinished, and S5 wants bytes at a new name
saved as on a local disk. At first only S5 was met, and nobody was told. Now both are: the temporary file
stays, and a second save of the same blocks goes to the history of the file that it is named after. A wrong
guess costs one history item and changes no content. Names that hold no file's whole name, such as those
of `sed -i` and oiiotool, get only the notice. `-journal` and `~` are left out, since restoring one of
those as the file would do harm.

## Wrong guesses

- **That anything renamed away before a refill is a backup.** The simulator moved a file to an
  unrelated name and saw it dropped. Only a name derived from the file's own is one now.
- **That nothing comes between the two steps.** Samba sets an attribute after every rename, which
  split each save and hid its stale base. Attribute changes now move to the backup.
- **That a name is always refilled by another file.** Renaming a file away and back made it vanish.
- **That any unsent file may be withdrawn.** Offline, vim's first step would then have erased the
  file's earlier saves. Only scratch files are.
- **That an emptied name may show whatever else claims it.** When two workstations had created one
  name, unlinking one's own file uncovered the colleague's, and the program opened that. The save was
  split in two, or refused half way. The name now stays empty until the hub has heard.
- **That a deletion may follow the id.** When a slow save's rename-away was refused, removing the
  backup deleted the file itself; the independent check found that. A deletion now waits for the
  verdict on an earlier rename of its file, and is withdrawn if that is a refusal.
- **That a verdict naming another file is always a merge.** When a late save went to its name's new file,
  the deletion in flight behind it was renamed too, and its verdict merged the new file back into the old.
  That workstation could then neither write nor resolve it. The independent check found that as well.
- **That a file deleted within the wait may go without trace.** A save must at least reach the trash,
  so only temporary names, lock files and empty files go.
