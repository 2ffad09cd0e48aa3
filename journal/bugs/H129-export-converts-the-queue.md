# H129: `export-queue` converted an earlier release's queue

**Found by** an independent test of backups, restores and upgrades.

**Showed.** Afterwards the workstation's own release could not mount.

**Cause.** The export opened the queue as a mount does.

**Fix.** It opens a copy of such a queue, in the folder that it exports to.

**Test.** `h129_an_export_leaves_an_earlier_releases_queue_as_it_is`.

**Cost.** That folder needs room for the copy meanwhile.
