# E27: a live project was called purged

**Found by** an independent test of retention and purging.

**Showed.** `purge film --now --yes` succeeded while `film` was in use, if an earlier `film` had been purged.

**Cause.** The command passed over the live project and took the tombstone.

**Fix.** As [E1](E1-purge-takes-a-namesake.md). A tombstone counts only if it is the latest of its name.

**Test.** `e27_a_live_project_is_not_called_purged_because_a_namesake_was`.
