# W37: a commit over attached databases could be in only some (fixed for a kill, open for a crash)

**How it showed.** SQLite was killed between removing one database's journal and the other's. The first had the transaction, and the second
did not. On a local disk both have it.

**Cause.** Such a transaction commits when its super-journal is removed. The mount undid any journal that was left.

**Fix.** The mount remembers the super-journals that were removed, and does not undo a journal that names one. It goes by the random end of
the name: the path may mean something else to the mount, and a wrong "missing" would publish half a transaction.

**Test.** `databases::crashes::w37_*`, which failed before.

**Left.** Each database is saved as its own lock ends, so a crash between two still splits the commit (`known_bug_w37_*`). So can a kill, if
the main database is not on the drive, as the super-journal is beside that. Mending the first needs one record on disk for the saves of several
files, which the queue lacks. That was not attempted.

**Cost.** One more small read of a journal at each look.
