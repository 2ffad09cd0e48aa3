# E21: nothing committed after upgrading with a full bucket

**Found by** an independent test of recovery.

**Showed.** After an upgrade from 01544c6b with a full folder bucket, not even a deletion committed.

**Cause.** The first segment waits for a backup, and that release kept no reserve.

**Fix.** The first backup may take the last of the room. If it does not fit, the hub reads the newest old backup, and gives up the older ones and the log before it.

**Test.** It has no test in this repository yet.

**Cost.** Such a studio loses its older backups. One whose old backups and log free too little still needs more disk.
