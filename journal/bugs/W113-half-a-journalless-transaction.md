# W113: a version had half of a transaction that had no journal

**Found by** `databases::seeded::s17_*`, once, on a busy machine: in `journal_mode=OFF`, one version's index lacked five rows.

**Cause.** One connection closed while another was writing. Its close saved the draft that they share. With a journal, the open transaction is taken out of such a save. In `MEMORY` and `OFF` modes there is nothing to take it out with.

**Fix.** While a database has been written with no journal, a handle that has changed nothing leaves the save to the one that has (`programs/src/rules/closing.rs`).

**Rejected.** Going by who holds SQLite's exclusive lock would miss `nolock=1`, and the lock can be taken between the check and the snapshot.

**Test.** `databases::unsynced::s17_*`, which showed the half on every run before the fix.

**Left.** `sync FILE` from another program, in mid-transaction, saves what has been written, as it is asked to.

## Release 2

An independent test showed that rest: 940 new rows beside 1,060 old ones. Such an `fsync` now waits five seconds for the connection's own save, and then gives EBUSY (`databases::unsynced::w113_*`).
So it can no longer save the commits of a connection that neither syncs nor unlocks, which look like half a transaction.
