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

**Not traced (W29).** Once in about 340 rounds with a crash, on one workstation in `TRUNCATE` mode (seed 113), a connection reported "malformed". The round
ended before its database was checked. SQLite says so of any read that fails with EIO, but 32 readers whose mount was killed all said "disk I/O error".
About 300 further crashes did not show it, and nor did races of direct and cached handles. A read from a dead mount gives ENOTCONN, not EIO.

**Mended in review** (`w9_*` tests, each seen to fail). Other programs read a journal's last save, so a copy of an idle database with its log
went back in time, and an unsynced hot journal looked empty: they now read it as it is. An open log counted as an unsent save, and failed
`sync --archived`. Another program's file at a journal's name stayed here and was dropped, and so at a restart was a refused save with such a name.

**Left.** A hot journal in a queue of 87b3e4c, or of a `nolock=1` connection, is sent as an ordinary file, and is then replayed over a
colleague's later commit (`known_bug_w9_*`).
