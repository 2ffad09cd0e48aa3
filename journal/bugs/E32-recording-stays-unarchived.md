# E32: a purge left a finished recording unarchived for minutes

**Found by** an independent test of retention and purging.

**Showed.** The recorder's `sync --archived` took four minutes, after another project was purged.

**Cause.** The purge deleted the indexes of superseded checkpoints, which no version has. The recorder still waited for the store to have them.

**Fix.** It lets go of such a checkpoint, if the store lacks it and the hub no longer awaits it.

**Test.** `e32_a_purge_does_not_keep_a_recorder_waiting_for_its_checkpoints`.

**Left.** After a restart the recorder does not know which were checkpoints, and sends them again.
