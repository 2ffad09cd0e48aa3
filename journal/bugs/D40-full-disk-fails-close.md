# D40: on a full disk, `close` and reads could fail

**Seen.** With 150 files of 200 KiB open as the disk filled, their closes got ENOSPC. On btrfs a few small saves were enough: `fsync`
and reads got ENOSPC, and the queue stopped until space was freed.

**Cause.** A small save's bytes ride in the journal, whose own room is fixed. Nothing bounded how many had been promised a place there.
And btrfs takes new blocks for every write, so there that room was no use.

**Fix.** Small drafts hold 1 MiB in memory between them (`staging/src/held.rs`). Past that a write goes to its spool, and so is the call that
fails. While room is short, a record refers to the spool and carries no bytes. On btrfs the journal's files are marked to be written
in place (`workstation/src/journal/in_place.rs`). A start converts those of an earlier release.

**What failed.** The mark alone. An unused log has 16 bytes, which btrfs keeps among its metadata, even over blocks that were set aside. So logs are padded.

The first fix also kept a draft's share until the draft was dropped, which can be well after its save. Quick small saves then went to
spools, and got ENOSPC with half the room unused: `commands::s8_small_saves_*` failed 12 runs of 12 on a busy machine. A share now
ends when the journal has the record, and that test passed 12 of 12 (`d40_drafts_that_linger_*`).

**Test.** `full_machine::s8_many_small_files_*` and `s14_on_btrfs_*`.

**Cost.** While room is short, a small save takes three syncs and not one. On btrfs the journal's files have only their own checksums, so
a mirrored pair cannot mend them. A full btrfs looks for space before each write, so a save there can take a second. Each close still takes about 1 KB of the room, so many thousands of open files could use it up.
