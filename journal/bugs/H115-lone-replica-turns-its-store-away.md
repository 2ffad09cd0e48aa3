# H115: a lone replica that went back turned away the store that would mend it

**Found by** an independent test of backups, restores and upgrades.

**Showed.** Its disk was from before the store was replaced. The store exited as not enrolled, and nothing committed.

**Cause.** It looked for the log only through the stores on its old disk.

**Fix.** A store that the roster lacks says where it is. Until the bucket has vouched for its disk, a lone replica has such a store wait, reads the log's end through it, and restarts to catch up if it lacks that.

**Test.** `h115_a_lone_replica_that_went_back_catches_up_through_a_store_that_it_never_knew`.
