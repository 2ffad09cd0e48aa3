# H115: a lone replica that went back turned away the store that would mend it

**Found by** an independent test of backups, restores and upgrades.

**Showed.** Its disk was from before the store was replaced. The store exited as not enrolled, and nothing committed.

**Cause.** It looked for the log only through the stores on its old disk.

**Fix.** A store that the roster lacks says where it is. Until the bucket has vouched for its disk, a lone replica has such a store wait, reads the log's end through it, and restarts to catch up if it lacks that.

**Test.** `h115_a_lone_replica_that_went_back_catches_up_through_a_store_that_it_never_knew`.

## A disk from before the first store

**Found by** an independent test of release 1. The fix above had left it, and the last round blamed chance.

**Showed.** The only replica's disk went back to when its store had joined and not yet run. It served at once, so a desk took its own saves for lost. Then the store exited over "another studio's" bucket, and nothing committed.

**Cause.** A replica that named no bucket settled its own doubt, since a new studio must first enrol a store.

**Fix.** Only the bucket settles a doubt. Until one is on record, a replica still enrols machines and takes commands from its own data folder, and tells workstations nothing.
A store that this studio has accepted before offers its bucket to such a hub, whose witness then finds the log and catches up. A store that the disk does not know is heard out, as above.

**Wrong guess.** The hub was first to read the log through any store that called. But a store that has never been accepted does not listen until it is, so a new studio would have waited for ever.

**Cost.** A new studio's desks are offline until its first store runs. Scripts that start a store and a desk together then met an offline desk, so a workstation's `join` waits up to two seconds for a first store that has joined.

**The fix broke `join`.** That wait was at first five seconds, and an applicant gives each attempt four. So no workstation could join between the first store's `join` and its start. The wait is now derived from the applicant's. A first test of this passed without the fix, because the lab enrols a machine only as it starts it.

**Test.** `true_end::h115_*`.
