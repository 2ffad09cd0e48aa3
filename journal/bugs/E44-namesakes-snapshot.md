# E44: snapshot commands took a deleted namesake's snapshot

**Found by** an independent test of the operator's tools.

**Showed.** After a project took a deleted one's name, `restore --snapshot` filled it with the deleted one's files, and `--drop` destroyed the wrong snapshot.

**Cause.** `named` matched the path's text, and took the newest.

**Fix.** The snapshot must belong, by id, to the project that has the path. If none has it, there must be only one match. `--drop` also takes a snapshot's own folder, which is unique.

**Test.** `e44_*` in the studio.

**Cost.** To restore a deleted project's snapshot, a project that has taken its name must be renamed first.
