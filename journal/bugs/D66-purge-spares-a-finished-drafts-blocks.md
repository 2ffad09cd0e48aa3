# D66: a purge spares a finished draft's blocks, and calls them shared

**How it showed.** A workstation with an 80 MiB disk saved and archived 90 MiB, and was killed. The project was deleted and purged. 65 MiB stayed in the bucket,
reported as blocks that "other versions have too". A later purge, after the machine had been back for 34 s, took them.

**Found by.** An independent tester.

**Cause.** A draft that frees its disk holds its blocks at the hub. Its workstation ends that hold up to 30 s after the save. The hold names no project, so a purge cannot end it.
Once it ends, the blocks are orphans, which go only when a round lists their part of the bucket.

**Fix.** A hold names the operation that will save its blocks. A purge ends each hold whose save went to a file that is now in its project. The report counts held blocks apart from shared ones.
The first fix kept only the latest operation, and its test failed every other time. A draft can free its disk just after its `close`, and then names a save that is never made. The hub keeps eight.

Naming the draft's folder would have reached more, and was rejected: a file that is written in one project and renamed to another before it is sent would lose the only copy of its bytes.
So the blocks of a save that the hub has never seen stay, and the report says so: `limit_d66_*`. Since the fix for E42 they go in the first round after their hold ends.

**Tests.** `collecting::window::d66_*`, and `keeping::d66_*` in the ledger.

**Later.** A purge no longer ends such a hold. It waits for it, or for `let-go --purge`: see [E4](E4-purge-takes-an-unsent-copy.md).
