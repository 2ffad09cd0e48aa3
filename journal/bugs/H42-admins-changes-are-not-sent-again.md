# H42: a restore loses some administrators' changes (open)

**How it shows.** Rights that were given, broken reservations, warm orders, and changes made in the console or through a hub's own folder do not come back if they came after the backup.
A broken reservation is in force again. The audit log says where history was cut.

**Cause.** Only what goes through a workstation's queue is remembered there. Revocations and rights that were taken away are kept in the bucket, since losing those lets someone in.

**Not built.** The same record in the bucket could carry the rest. It was not tried.

**Test.** `restored_faults::reservations::known_bug_h42_*`.
