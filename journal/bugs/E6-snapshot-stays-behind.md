# E6: a snapshot stayed with its folder's former project

**Found by** an independent test of retention and purging.

**Showed.** A purge of that project destroyed it, a purge of its own spared it, and the former project's viewers could read it.

**Cause.** Its project was fixed when it was taken.

**Fix.** `project_of_snapshot` follows the folder. If a move brings two of one name together, the newcomer's name gets a note.

**Test.** `e6_*` in the ledger.
