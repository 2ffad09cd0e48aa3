# T93: restoring a moved snapshot can trash a file that it has

**Found by** an independent test of the fix for A40, which caused it.

**Showed.** `restore --snapshot` trashed a file that the snapshot has, said so, and succeeded.

**Cause.** It takes a listing from which entries were withheld for the whole.

**Fix.** Before it changes anything, the restore asks the hub whether any of the snapshot is withheld from its user, and stops if so. For someone who may see the project where it was taken, that reads no rows.
Marking each listing as partial would have stopped a restore half way.

**Test.** `snapshots::t93_*`.

**Cost.** Such a user cannot restore even a part that is whole. They can copy it from the snapshot's folder.
