# W9: a crashed machine's old journal corrupted a database that a colleague had changed

**Seen.** A workstation crashed in mid-transaction, and a colleague committed. At the restart the hot journal was published,
and the next connection rolled the colleague's database back with it.

**Cause.** A database and its journal were saved and judged as two unrelated files.

**Fix.** A journal never leaves its workstation (`drive/src/calls/databases.rs`). The mount folds it into each save of the
database (`mount/src/volume/databases.rs`, `sqlite.rs`): a hot journal's pages are put back, and a log's committed frames
laid over, by reference. So every version is whole, and a journal can go with the draft that it was written for: at the last
close, at a restart, or when a connection comes with a newer version. A database is known by the bytes that SQLite locks.

**Considered and dropped.** Publishing journals in order with their database, and having the hub check the pair. A crash between
the database's commit and the journal's removal would still undo a confirmed transaction, and a conflict's side would be half a database.

**Tests.** In `databases::`, `s17_a_crashed_machines_journal_…`, `s17_a_killed_programs_transaction_…` and `s17_a_journal_that_is_copied_in_…`
fail on 87b3e4c. `databases::seeded` runs every mode with kills and crashes. Comparing 19 odd uses with a local disk found two holes in the
first fix, both connections with no lock of their own; `s17_a_connection_that_holds_no_lock_…` has them.

**Cost.** The mount reads SQLite's two journal formats. A database's save does not reuse blocks that were sealed while it was being written.
A commit over several attached databases is not atomic across them under a kill.

**Mended in review** (`w9_*` tests, each seen to fail). Other programs read a journal's last save, so a copy of an idle database with its log
went back in time, and an unsynced hot journal looked empty: they now read it as it is. An open log counted as an unsent save, and failed
`sync --archived`. Another program's file at a journal's name stayed here and was dropped, and so at a restart was a refused save with such a name.

**Journals that no lock tells of.** Three more ways parted a journal from its database. Each test fails on 68450a8.

| Case | Fix | Test |
|---|---|---|
| `nolock=1` | A process that has read a file as SQLite first does, and then opens its journal, is a connection (`volume/journals.rs`). No unlock marks its commits, so its `fsync` of the database saves the transaction | `databases::unlocked`, the first two |
| Queued by 87b3e4c | Each start folds a queued journal into its database before the hub is heard (`queued_journals.rs`). Its saves are emptied and then removed, since the hub may have had them | `w9_a_journal_that_a_start_finds_…`, which queues it with `cp` |
| An open database or its journal is renamed | They are known by node from then on | `a_database_that_is_renamed_while_it_is_open_…` |

A start waits up to two seconds for each part of such a pair that is not on its disk. A half that 87b3e4c had queued is still a version,
just before the whole. Before Linux 6.6 the kernel hides that first read, so a connection with no lock is not recognised.
