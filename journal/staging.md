# Staging: where a file's bytes are while it is being written

## The problem

Four needs pull against each other.

- A 4 KiB edit of an uncached 200 GB file must fetch nothing to write, and then move one block.
- `close` and `fsync` must freeze a save that later writes cannot alter, without copying the file.
- ffmpeg appends for an hour and then patches its header. With `+faststart` it rewrites every byte.
  Blocks should move meanwhile, and the disk should not need room for the file twice.
- A small save should cost one sync.

## Options

These were reasoned through. Only the last was built.

| Option | Why not |
|---|---|
| A local copy of the whole file | Fetches it all to change 4 KiB. Freezing needs a copy or a reflink, and ext4 has none |
| One file for each dirty block | A partial write must fetch its block first, which fails offline. A large save is one sync for each MiB |
| One append-only spool, and a map into it | Freezing is free, but `+faststart` doubles the space and a database grows without bound. Writes that arrive out of order never join into one extent |
| **Sparse spools at the file's own offsets, and a map over the base** | Chosen |

A write goes into the top spool in place. A snapshot only notes how far that spool is frozen, and a
later write below the mark starts a new spool. So appending after an `fsync` stays in one file, and
so does a rewrite with no `fsync` before it.

Up to 256 KiB of unsynced bytes ride in the snapshot's record instead, and freeze nothing. That is
what makes a small save, or a small transaction on a large database, one sync.

The cost is that an old spool stays while any of its bytes is in use. A file that is overwritten at
random between many syncs can take several times its size until it is closed and committed.

## Sealing early

Each block carries the revision of its last change. A sealed block is remembered only if that has
not moved on, so a write that races with sealing wastes work and cannot give a wrong file. A block is
sealed early at most once: the store deletes nothing, and a disk image that is open all day would
otherwise upload all day. The memo takes about 100 bytes for each MiB written, which is the one part
of a save's memory that grows with its size.

## Checksums for any order of writes

At first a checksum covered a run of consecutive writes. A rewrite dropped the runs that it touched,
and a file could have only 4,096. A test of a patched header found two more gaps: the last run was left
out of the record if the file had been truncated, or appended to just after the snapshot.

| Option | Why not |
|---|---|
| Checksum the file at `close` | Reads it all again, and blesses whatever the disk did during an hour's render |
| A checksum for each write | The record grows with the number of writes, at every `fsync` |
| **One CRC for each cell of the spool, updated in place** | Chosen |

A CRC is linear, so a rewrite needs only the old and the new bytes of its own range, and gaps count as
zeros. The price is a read of what a rewrite replaces. Damage that a later write happens to cover still
fails the check, which errs on the safe side. The model test now asserts that no saved byte lacks a
checksum, and at once caught a spool that was replaced without being frozen.

A draft that a crash left open gets its checksums in the background at the next start, so that a 200 GB
render does not keep the drive from mounting. Damage before that cannot be told from a write that never
reached the disk.

A save that fails its check used to stay queued, with every later save of its file behind it. Instead
of a command to discard it, it now takes the path of a save that the hub refused: it becomes a file on
this workstation only, and `rm` discards it. A later save that was based on it becomes a conflict.
Rebasing that one would alter an operation that the hub may have seen.

## A wrong guess

Recovery first took "a first spool and no change log" to mean a new file written from its start,
which spares small files a second file. But an edit also made its spool before its log. A crash
between the two would have recovered the edit, with zeros around it, as the whole content. The model
test missed it, since it crashes only between calls. Now only a new file has a spool numbered 0.
