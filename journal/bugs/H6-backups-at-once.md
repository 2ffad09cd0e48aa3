# H6: two backups at once spoiled the newest

**How it showed.** `hub backup` on several replicas at once said "Wrote backup" on each, and the newest could not be restored.

**Cause.** Every replica chose the same slot, under a lock that was only its own process's. Nothing was read back.

**Fix.** Each replica has slots of its own, one more of each kind than are kept. It writes to a free one, reads every part back and checks it as a
restore would, and only then writes the manifest. A store must also have attached to the writer's generation, so replicas that were given up, or a
restore that is a drill, cannot bury the real backups.

**Test.** `backup::restorable::backups_that_replicas_make_at_once_do_not_spoil_each_other`, which fails when the replicas share slots, and
`a_backup_that_does_not_read_back_is_never_listed`.

**Tried.** Two designs were rejected on paper. Letting only the leader write leaves a deposed leader's late write. A new name for each attempt needs
deletion, which a bucket's keys may not allow.

**Cost.** Each backup is also downloaded once. The bucket holds up to eleven backups for each replica that has made any. A revoked replica's are
emptied as they age out, but for the slots that were free.
