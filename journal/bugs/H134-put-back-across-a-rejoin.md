# H134: a disk that was put back across a rejoin sent its changes twice

**Found by** an independent test of the operator's tools.

**Showed.** False conflicts, and a rename that a colleague had undone.

**Cause.** Verdicts were sought only under the ids that the data folder remembered.

**Fix.** They are also sought under those of the machines that the sender replaced.

**Test.** `h134_*` in the ledger's `enrolment.rs`.

**Later.** Nothing linked a copy that joined without `--replace` to the later id. The ledger now records each sender under the former ids that it names, and the copy names one of those too (`h134_a_copy_*`).

**Left.** The later id counts only if its user is that of the id before it or after it. Anyone can name an id, and a stranger could otherwise have unsent changes dropped as repeats.

**Ended** by [the rule that a data folder has one user](V19-revoked-laptop-says-ready.md), for every `join` from now on.

## Folders that changed user before release 1

Such a folder no longer mounts while it has the last user's unsent saves ([A38](A38-next-user-read-the-last-ones-files.md)), so only its notices could still name that user's paths. Those now show only for projects that the present user has in sight: `lost_access::h134_*`.

Changes are still sent twice if such a folder's disk is put back to before it changed user and changed back. The hub cannot tell its naming another user's id from a stranger's, and believing that would let anyone have a colleague's unsent changes dropped.
