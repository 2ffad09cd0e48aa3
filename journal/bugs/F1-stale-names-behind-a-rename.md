# F1: one waiting rename left a whole mount with stale names

**Found by** an independent test of the connectors.

**Showed.** While a rename waited for its upload, opens in other projects read moved files, and a save replaced one untold.

**Cause.** Linux holds a folder's lock during a rename, and dropping a name needs that lock. One thread dropped every name.

**Fix.** Each folder has its own queue of stale names. A mount whose calls wait for the hub lets Linux cache no name.

**Test.** `f1_a_waiting_rename_leaves_no_name_stale`, `f1_nor_does_a_rename_that_claims_a_lock`.

**Cost.** With `--wait-for-hub`, each part of a path is a request to the mount.

**Left.** Watchers' events and `rushes sync` still follow in order. On other mounts, names in the locked folder itself stay cached while a lock's name is claimed there.
