# H2: a restore lost commits that their workstation had forgotten

**Showed as** an archived save that was gone after a restore, while `status` said that all was safe.

**Cause.** Decided changes were kept in memory, and dropped by count and age, whatever the backups had.

**Fix.** They are kept on disk (`drive/src/recovery/commits.rs`), and dropped only once the hub names a backup that it has read back, in
the same history, that covers them. The last 10,000 stay even then. `export-queue --committed` writes them out.

**No fix exists** for restoring a backup older than the one that let changes be dropped, short of keeping everything for ever. The workstation asks the hub for the
last change that it dropped, and if that is gone says from when its changes cannot be sent again. Nor can a change return whose author's disk was lost with the hub:
workstations that had seen it keep it and name it ([H14](H14-reader-goes-back.md)).

**Tests.** `restored::h2_*`.

**Costs.** While backups fail, the journal grows by a row for each change.
