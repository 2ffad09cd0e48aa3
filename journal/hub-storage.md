# How a hub replica stores its log and state

## The problem

The state must be larger than memory, take 20,000 commits a second, and answer a lone commit in a
few milliseconds. redb has one writer, and a synced commit holds the write lock until the sync ends.

## Log

A redb file of its own, so that a log sync never waits for the state's write lock. One thread takes
whatever is waiting into one transaction. A log entry is a batch of commands, cut with no timer: a
lone command goes at once, and others gather only while eight entries are in flight.

The log is purged by bytes, not by openraft's count of entries, because an entry is anything from
100 bytes to megabytes. Purged rows are deleted 32 to a commit, so that no commit waits for a large
deletion. openraft holds a purge back for entries that it is sending, but we saw nothing that does so
for a snapshot in flight, which on a large, busy hub could outlast the log and be sent again for
ever. So sending one holds the log until a minute after its last chunk.

## State

Three were built, and measured on a million creates in entries of 50, spread over 5,000 folders
(`tests/direct.rs` in commit d0e95dc). The machine was heavily loaded, so only figures from one row
group compare, and those roughly: the first pair ran one after the other, the second side by side.

| | Saves a second | An entry, p50 |
|---|---|---|
| Straight into redb, unsynced, with a synced commit every 5 s | 5,800 | 7.1 ms |
| A persistent map (imbl) over redb, flushed in the background | 9,900 | 3.8 ms |
| | | |
| The persistent map again | 10,500 | 3.7 ms |
| One map of stamped values over redb, with inline keys and a set of hashes | 13,400 | 2.6 ms |

The last is kept. Applying waits for no write, a flush goes in key order, and a reader's view costs a
few reference counts. The persistent map lost its time in copying tree paths and chasing pointers to
keys. We had expected the direct form to show far worse stalls, from its syncs; under that load all
three stalled for 0.4 to 1 s at worst, so the measurement does not show it.

The synced file is also the snapshot. Making one is a flush, sending one streams a read transaction,
and installing one is a rename. The cost is that the file cannot reuse pages while a snapshot or a
backup is being read, so it grows by what is written meanwhile.

Every row has a CRC, since redb checks its own checksums only during a repair, and a replica that
silently read a damaged row would diverge from the others.

## What went wrong with 5,000 clients

The first run of `rushes lab bench hub`, on a machine that was also busy with other work, left the
hub without a leader for over a minute. After one missed lease every client dialled every replica,
with a full TLS handshake, and was told "not ready" and dialled again. Heartbeats and votes queued
behind those handshakes on one Tokio runtime. The first guess was slow syncs, but the warning added
for those never fired.

Giving Raft its own runtime was not enough. Replicas share the clients' port, so their sockets were
still watched by the clients' reactor, and clients still made a handshake for each attempt. Now the
sockets move too, followers keep connections to each other open for the election to come, and
clients keep a connection to a replica that is not ready. The last three went in together, so their
shares of the cure are not known.

That was still not all. On a quiet machine a new leader was elected on time, but commits resumed only
after 8 s with 300,000 files, and 20 s with ten million. Each of the 5,000 feeds that resumed read
through all recent events, under the one lock that publishing needs. Recent events are now indexed
by folder.
