# E1: a cancelled purge destroyed its project

**Found by** an independent test of retention and purging.

**Showed.** `purge --cancel` said "will not be purged", and the project went a week later, if a namesake had been made and deleted meanwhile. A repeated `purge --now` could take an older namesake. A restore into a live namesake left the order standing.

**Cause.** The command took the last deleted folder of the name, and cancelling nothing succeeded. An order lapsed only if its very folder came back.

**Fix.** `--cancel` chooses among the waiting orders, and a purge among all projects of the name. If there are several, or none, the command fails and lists them, and `--id` chooses. Restoring anything of a project cancels its order, in the audit too.

**Test.** `e1_a_purge_and_its_cancellation_never_take_a_namesake`, `e1_a_restore_into_a_namesake_suspends_the_purge`.

**Cost.** A name that several projects have had needs `--id`.
