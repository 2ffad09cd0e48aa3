# W38: before Linux 6.6, the journal of a connection with `nolock=1` was sent

**How it showed.** With the kernel's newer abilities hidden from the mount, a killed transaction's half and its journal reached a colleague.

**Cause.** Such a connection is known by its first read, of 100 bytes. Through the page cache every read is of whole pages.

**Fix.** There, a handle that can write counts as SQLite's once it has read a database's header.

**Test.** `databases::unlocked::w38_*`, which failed before.

**New databases.** A connection that creates its database reads no header, nor does one that encrypts it. Since [W40](W40-ordinary-file-taken-for-a-journal.md)
a wrong guess costs nothing, so there any handle counts that was opened as SQLite does it (`O_RDWR | O_NOFOLLOW`, and no `O_TRUNC`, `O_EXCL` or `O_APPEND`)
on a whole number of pages. `w38_so_does_the_one_that_creates_*` failed before.
