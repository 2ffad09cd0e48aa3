# O5: an open, a peek or a mapped store counted as loading

**Seen.** A test for a file's existence, a look at its header, an SMB preview or a store through a mapping let an outdated
save commit.

**Cause.** The base moved at `open`, or at the first READ of any size, including the one that a page fault makes.

**Fix.** The mount counts the different bytes that each open reads (`mount/src/volume/loading.rs`). If they could move a
base, the open bypasses the page cache, so that every read is seen. Half of the file, or as much as was read of the old
version, is a load. Less is a peek, which is enough only while some byte of the file survives the change. A fault on a handle
that can write is told from a `read` by its missing lock owner, and is at most a peek.

**Test.** `guard::o5_*`, `studio loading::o5_*`; the planted bug `peeks-are-loads`.

**Cost.** The first open of a colleague's new version bypasses the page cache, and until this user next saves that file each
new process starts with it uncached. Before Linux 6.6 read-ahead counts as reading, and a fault as a read. `rushes resolve
--keep FILE` now reads the version that it replaces. A whole reload that is thrown away still cannot be told from a true one.

**Later.** Three more ways to pass for a load, and one the other way round (`studio loading::o5_*`, `guard::o5_a_peek_does_*`):

- A rewrite in place that left one byte was a change to a part. One that read each block before it wrote it was not, and
  conflicted. What counts now is whether over half of the file went unread.
- `posix_fadvise(WILLNEED)` sends the same requests as a page fault. They count only if `/proc` shows a mapping, or cannot
  say within two seconds. A mapping's own read-ahead still counts.
- A peek could lower how much a later load had to read (`calls` seeds 2601 and 3730).

Seed 1611 was the checker's fault: it took an append for having had all of the file.
