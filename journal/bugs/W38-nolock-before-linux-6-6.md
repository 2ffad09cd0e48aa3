# W38: before Linux 6.6, the journal of a connection with `nolock=1` was sent (open for a new database)

**How it showed.** With the kernel's newer abilities hidden from the mount, a killed transaction's half and its journal reached a colleague.

**Cause.** Such a connection is known by its first read, of 100 bytes. Through the page cache every read is of whole pages.

**Fix.** There, a handle that can write counts as SQLite's once it has read a database's header.

**Test.** `databases::unlocked::w38_*`, which failed before.

**Left.** A connection that creates its database reads no header (`known_bug_w38_*`). To go by the journal's name alone would keep any
program's `travel-journal` on its workstation, and then delete it.
