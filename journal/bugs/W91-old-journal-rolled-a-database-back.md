# W91: an old journal rolled a newer database back

**Found by** an independent test that followed a studio's week.

**Showed.** A second `import` put the old server's `-wal` beside a database that had since had 200 rows committed. The next `SELECT` applied it. `cp` did the same, with `-journal` too.

**Cause.** Import judged each name alone, and the drive took any journal beside a database for its own.

**Fix.** A version that SQLite's connections save on the drive is whole, and now says so (`Purpose::Database`). A journal beside one is never folded into it.
It goes to the trash, with a notice, before a connection can find it; a connection that may not remove it is refused. Import leaves out the journal of a database that it leaves alone.

**Test.** `databases::outdated::w91_*`, which failed before.

**Cost.** A new value in the hub's rows and in the queue.

**Later.** An independent test showed that `restore` and a rename dropped that mark. They now keep it, and so does a whole copy by `copy_file_range`, as `cp` makes (`w91_nor_is_*` and `w91_or_*`, which failed before).

**By their bytes.** A version that an earlier release saved, or that was copied byte by byte, does not say that it is whole. But a transaction that changes a database's size, schema or free pages rewrites its header,
and outside `WAL` mode every one does. A journal whose headers or size rule the database out is now outdated, whatever the version says (`w91_a_journal_that_its_database_has_outgrown_*`, which failed before).
`w91_every_journal_*` checks on seeded work that no true pair is ruled out.
An independent test showed that the header's counter alone is not enough, as a connection in `WAL` mode raises it only once. The size and the count of schema changes are compared too (`w91_so_is_an_old_log_*`, which failed before).

**Left.** Such a version is still rolled back if its later commits changed neither its size nor its schema, or if there was just one, outside `WAL` mode (`known_bug_w91_*`). It then looks like a database whose checkpoint or commit was interrupted, which needs its journal.

**A fault of the fix,** found by the same test. A later `-wal` that came back beside its unchanged database went to the trash. Now one is applied if it brings a time of its own that is later than the database's (`w91_a_later_log_*`).
For one without its time, see [W106](W106-later-log-of-a-copied-database.md).

**Since.** The guesses by bytes and by times are gone, and [such a journal is a conflict](W106-later-log-of-a-copied-database.md#the-rule-that-replaced-all-of-this). What is left is an old journal that arrives with a new database.
`databases::foreign::limit_w91_*` shows that a local disk gives the same rows.
