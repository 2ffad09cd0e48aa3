# Reading the code against what it relies on

Tests that kill a process cannot see a missing sync, and no test covers a call that nobody thought
of. So the paths of one save and one read were read through, looking for three things: a lost
acknowledged save, a wrong read, and a silent overwrite. Every finding below came from reading. No
power was cut.

## What was compared with what

| Assumption | Source opened | Result |
|---|---|---|
| A synchronous write reaches the mount as a write and an `fsync` | Linux `fs/fuse/file.c`: `fuse_direct_write_iter`, `fuse_write_flags` | **False** for handles that bypass the page cache |
| An interrupt cannot overtake the lock request that it names | fuser 0.23.0, `Filesystem::interrupt` | Holds: fuser calls again once the handler has returned |
| The log is purged only behind a synced state | openraft 0.10.2, `engine/command.rs` | Holds: a purge waits for the snapshot |
| A state older than the purged log is refused | openraft, `storage/helper.rs` | Only when Raft starts; **an override went round it** |
| The state may be ahead of the log after a crash | the same | Holds: openraft purges up to it, and the log store accepts that |
| A block in a folder is synced with its name, and with any new parent | object_store 0.14.3, `local.rs` | Holds |
| A failing S3 service gives an error soon | object_store, `client/retry.rs`, `client/mod.rs` | **False**: ten retries within three minutes |

The uses of redb, SQLite, foca, rustls and rcgen were read too, and nothing was found, but those
libraries' sources were not opened for it. Also read with no finding: the order of syncs in staging,
the journal's log and the cache; LAN-first receipts and archiving; the feed. The console, the lab,
the simulator, locks, and the ledger's rules for reservations and members were not read.

## Fixed

- **`O_SYNC` and `O_DSYNC` writes were not durable** on a write-only handle. For such a handle the
  kernel sends no `fsync`; it only sets a flag on the write. The mount now acts on that flag.
- **A start deleted the bytes of a save whose record it could not read.** One bad checksum, or one
  missing file of several, made the rest look unclaimed. Now nothing found is deleted in that case.
- **A missing or empty `queue.db` passed for a first start,** which disowned the log and deleted
  every staged file. It is now refused, and so is a missing log file, which was made again empty.
- **`rushes hub override --alone` accepted a state file older than its log.** It applied what was left
  of the log over the gap, and began a new generation without the commits in between. Opening a
  replica's files now checks this. The test failed before the change.
- **An unsynced roster replaced a synced one,** so a power cut could lose the stores' addresses and
  the revocations that an offline start needs. It is now always synced. This has no test.
- **With S3 down, a read could wait three minutes,** because the store itself still answered. Its
  retries and their time now have named, shorter bounds.
- **Deleting a folder took with it a save that the hub had refused,** which is kept nowhere else. Such
  a file now moves to the top of the drive, and its author is told.
- **Renumbering frames was taken for making a backup,** which is dropped silently if a colleague has
  just taken its name. A name that keeps its extension, or only changes its number, is now an
  ordinary file, so a collision is a conflict.
- **`fsync` through a read-only descriptor saved nothing.** It now saves what the file's open writers
  have written, as their own `fsync` would.
- **`--new-bucket`, left in a service file, accepted an unmounted folder at every start.** It now
  takes the id of the one bucket to accept.
- **A large save that the disk altered in the queue was committed.** Each run of consecutive writes
  now has a CRC-32, kept in the snapshot's record. Sealing checks a run unless it was written in the
  last 30 seconds, so a prompt save is not read twice. One checksum for each block would have put
  200,000 of them into the record at every `fsync` of a 200 GB file, so runs lengthen with their offset.
- **Damage to the last frame of the journal's log dropped that commit silently.** It still cannot be
  told from a torn write, so both are now reported, in the log and by `rushes status`. The log file
  and every staged file that nothing claims are kept in `set-aside`.

Three of these are one kind: a file that could not be read was taken for one that had never existed.

## Left

- Staged checksums have gaps: the rest of a run that was partly rewritten before the save, anything
  past 4,096 runs in one staged file, and a draft recovered after a crash. Only sealing checks them,
  so this workstation's own programs can read altered bytes. A save that fails the check stays queued,
  and no command discards it.
- A last frame whose whole header is wiped looks like the end of the log, and is dropped silently.
  What is set aside has to be put back by hand.
- A block that arrives just as a reader finds it missing stays listed as damaged until it is sent
  again. That delays its receipt and loses nothing.
- Failing backups show only in the hub's log and its metrics.

## Design

A search for repeated runs of lines found little but field lists and FUSE signatures. Raising the
limit on open files was written three times, and now has one home in `terminal`. Some unused
functions and one unused dependency went.

A file's tree is still walked in two places, `reader/src/tree.rs` and `staging/src/stored.rs`. The
second exists so that a small edit starts no read-ahead. Moving the pure walk into `format` would
serve both.

Two files pass 500 lines, `mount/src/requests.rs` and `hub/tests/restart_model.rs`. Each has one job,
so neither was split.
