# W11: a WAL database on one machine conflicted with itself, and its reader went back in time

**Seen.** Three reconnecting processes froze a database within seconds. A read-only connection counted 1, 101, 1 rows, then "malformed".

**Cause.** The log was deleted and made again by processes with different bases at its name. And a read-only handle kept its version
of the database, while the log and index that it shared moved on.

**Fix.** The log is a local file, with no base (see W9). A connection's writes are built on the shared draft, whatever its process read
before: the seeded test found that a checkpoint which rewrote a small file counted as a blind replacement. As each transaction begins,
a read-only connection's handle moves to the writers' bytes and its pages are dropped (`mount/src/volume/viewers.rs`). If a plain reader
shares its inode, it is told that the database is busy instead.

**Tests.** `databases::s17_a_read_only_connection_follows_commits_and_checkpoints` fails on 87b3e4c. `databases::seeded` allows no conflict
and no refusal on one workstation.

**Cost.** A read-only connection beside a writer gets nothing from the page cache across transactions.
