# D93: a restart with a pin behind said that the hub had lost history

**Found by** an independent test of the core. It came with D74's fix, and was never released.

**Showed.** A mount was restarted while a new version of a pinned file was arriving. It told of lost history, and listed every folder again.

**Cause.** Standbys were kept in table `w`, which queue format 4 had used for files that the hub had contradicted. Each start converts and deletes that table.

**Fix.** They are in `y`, which no release has used. The queue's format is now 6, so that an earlier release refuses it.

**Test.** `d93_*` in `studio/readiness.rs`, seen to fail without the fix.
