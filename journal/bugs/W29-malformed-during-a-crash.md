# W29: SQLite reported "malformed" while its mount crashed

**How it showed.** Once in about 800 rounds of `databases::seeded`, in `TRUNCATE` mode on one workstation (seed 113). The round ended
before its database was checked.

**That one event was not reproduced.** 629 crashes of 68450a8, each under 12 connections that were being killed at random, gave no
such report, and every database was sound afterwards. Reading Linux's and SQLite's source gave three ways for the drive to cause it.
Each was then shown on 68450a8, and is fixed.

**What a dying mount answers.** Linux fails a request that is under way with ECONNABORTED, and any later one with ENOTCONN. 216 raw reads
that met a kill got one of those, and no wrong byte. SQLite's `unixRead` makes both a "disk I/O error". It calls a database malformed
for EIO, ERANGE and ENXIO. Its `unixAccess` takes any failure of `stat` to mean that there is no journal.

| Cause | What it did | Fix | Test in `databases::crashes` |
|---|---|---|---|
| The mount dies between a connection's lock and its look for a hot journal. The kernel still serves the draft's cached pages | A wrong read: rows of a killed transaction. Nothing stored was wrong | Handles that can write never use the page cache (`read_mode.rs`) | `w29_a_connection_whose_mount_dies_…` |
| A connection from before a restart still believes in its lock, and opens the journal by name on the new mount | **Corrupt stored data:** it wrote over a later connection's journal, whose half became the version | A process that has the database open on a dead mount gets ENOTCONN for its journal (`volume/journals.rs`) | `w29_a_connection_from_before_a_restart_…` |
| A live mount answers EIO, for a page that is not cached while it is offline | "malformed" for a sound database | A handle that SQLite has locked, or has read a database's header through, gets EREMOTEIO | `w29_a_database_that_cannot_be_read_offline_…` |

All three tests fail on 68450a8. The first cause fits the report best: it needs a killed connection and a crash, and only
a program that has made many small reads.

**Afterwards.** On a heavily loaded machine, `databases::seeded` ran for ten minutes from seed 105 with no fault: 70 rounds on one workstation
and 180 on three, 100 of them with a crash. So did `shared_file_model::`. That is too few rounds to show that the report cannot recur.

**Tried.** A cached read of a dead mount was expected to give EIO, as some kernels' `fuse_read_folio` drops the error. Here it gives ENOTCONN.

**Not ruled out.** `fuse_dev_do_read` and `fuse_dev_do_write` fail a request with EIO if copying it fails, which can happen to a process that
is being killed. That was never seen, and no mount can prevent it.

**Mapped databases.** Before Linux 6.6, and with `mmap_size`, pages are cached whatever the mount does. So now the half is gone before anyone can lock the
database: when a process exits with SQLite's exclusive lock and an open transaction, the mount undoes that in the draft and drops the cached pages, and only
then ends the lock. The journal stays, and applying it again changes nothing. `w29_nor_does_one_that_has_mapped_*` failed before. A database that was
copied in with a hot journal has the half in its version, until a connection applies that journal.

**Cost.** Each small read through a handle that can write is a request. Opening a journal's name to write, without its database,
lists that process's descriptors.
