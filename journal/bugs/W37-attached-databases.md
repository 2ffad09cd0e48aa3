# W37: a commit over attached databases could be in only some (open where the main database is on the drive and another is not)

**How it showed.** SQLite was killed between removing one database's journal and the other's. The first had the transaction, and the second
did not. On a local disk both have it.

**Cause.** Such a transaction commits when its super-journal is removed. The mount undid any journal that was left.

**Fix.** The mount remembers the super-journals that were removed, and does not undo a journal that names one. It goes by the random end of
the name: the path may mean something else to the mount, and a wrong "missing" would publish half a transaction.

**Test.** `databases::crashes::w37_*`, which failed before.

**A crash.** Each database was saved as its own lock ended, so a crash between two split the commit. Now the super-journal's removal takes a snapshot of
each, and gives them to the drive in one call, which is one record on disk (`volume/joint_commits.rs`). Nothing else can save them in between.

**No locks.** A connection with `nolock=1` had each database saved at its `fsync`, before the commit, so even a kill published a transaction that SQLite
would have undone. That `fsync` now saves nothing if the journal names a super-journal.

**A main database on another disk.** The super-journal is then there too. The mount opens it through `/proc/PID/root` as its name is written to the journal,
and takes a link count of zero for the commit. If it cannot, the transaction is undone, as before.

It was first opened at the `fsync`, and an independent tester showed that `synchronous=OFF` has none.

The other four `w37_*` tests failed before. Under three connections with random kills and crashes, 7 of 69 rounds went wrong before, some losing a commit that had returned, and 0 of 67 after.

**A crash, with the main database on another disk.** SQLite commits there without the mount, so the drive's part was lost. Its `fsync` now keeps that part on this disk, and the next
start decides. A missing super-journal proves nothing, as SQLite also removes it after undoing. But it writes the main database first, and cannot undo without writing that again. So if the
super-journal has gone, and that database's header, size and time are as they were at the `fsync`, the part becomes the version (`mount/src/foreign_commits.rs`). That test was the known bug's.

**Left.** The main database may have been written again before the start, or be no part of the transaction. A commit and a later change then look like an undoing and a later change, since SQLite
keeps no record of either. Guessing would publish a transaction that failed. So the part is kept whole in history as unfinished, and its author is told (`known_bug_w37_*`).

**Cost.** One more small read of a journal at each look. A joint commit waits for all its snapshots at once. A removed super-journal on another disk stays
open until its database is closed or makes another.
The `fsync` of a database in such a commit takes one more snapshot.

**Challenged again,** by a model that did not write the argument. Could the mount learn the outcome before it crashes? The commit is an unlink on another disk, which waits for nobody, so there is always a moment after it. A second process could watch the super-journal, but it is removed on undoing too, and a power cut takes both. Refusing such transactions would be safe, but would fail every one to spare a rare crash that keeps both parts and tells. It holds.

**Made to fail safe.** The mount cannot learn the outcome, but it need not let programs go on writing to a database that may lack a commit. A start now has three answers. It is undone if the super-journal is still there, or the main
database's count of transactions has gone back by one: the part is unfinished, as before. It has committed if that database is as it was. Otherwise the part is a conflict, so the database is read-only until a person chooses.
`w37_a_commit_that_cannot_be_proved_*` replaces the known bug's test.

**The main database on the drive, and another elsewhere.** The super-journal is then on the drive, and a dead mount cannot show it. SQLite takes any failure to find one for a commit, so whoever opens the other database meanwhile keeps
what was written there. The drive's part used to be kept as unfinished, and programs went on without it. Its `fsync` now keeps it, and after a crash it is a conflict. Its test failed before. It is named `known_bug_w37_*`, since the commit is still split.

**Left.** A person has to choose that side. A database on the drive that had not been synced by the crash, because it comes later in the transaction or has `synchronous=OFF`, is still only kept as unfinished, with a notice.
Refusing such transactions would prevent both, and would stop every script that copies rows between a project's database and a local one.

**A limit.** `limit_w37_*` replaces the known bug's test. It crashes the mount after the same calls twice. The other database commits in one run and is undone in the other, and both give a conflict between the two whole states.
