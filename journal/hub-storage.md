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

## Damage

Every row has a CRC, since redb checks its own checksums only during a repair, and a replica that
silently read a damaged row would diverge from the others. Reading redb 5.0.1's source showed that
this was not enough, in two ways.

- A CRC is checked only on a row that is found. A damaged key, in a leaf or in a page above it, sends
  the search astray, and the row seems absent: a file that is not there, or an operation not yet
  judged. A miss now checks the rows on both sides, and that they are in order.
- The log was verified when it was opened, and never again. On a quiet hub an entry lies there for
  days, and is read back for a follower that has been away. Entries now have a CRC too.

A damaged pointer that leads to another sound page, or a lost write that leaves an older one, is
still not noticed. Comparing a hash of the whole state between replicas would find both.

## The applying thread

With ten million files the hub made 13,800 commits a second. Flat out, the thread that applies was
busy all the time. Its profile was mostly waiting for memory: in `malloc`, and in redb's page cache.

| Change | Evidence |
|---|---|
| Rows are read ahead on four threads, into a cache that belongs to one version of the file | redb left the applying thread's profile. On eight saturated cores the rate did not move (12,400 and 12,800 at a million files), since the work had only changed threads |
| mimalloc | That thread's samples in 3 s flat out fell from 889 to 541. glibc's arena lock was contended, because events are freed by other threads |
| Each entry is answered before the next is applied | Not measured alone. Answering a whole backlog at once leaves nothing to apply while the clients reply |

Together, on 32 idle cores, they gave 23,600 (commit 0435445); their shares are not known. Rehearsing
each entry on a scratch overlay would have needed no list of the rows to read, but would double the
rules' cost, and was not built. What remains on the thread is mostly the sorted map of changes (29%)
and looking rows up in memory (30%).

## Spikes in latency

Logging every sync showed that slow commits were slow syncs of the log, not slow applying, and that
most of their time fell inside some replica's flush. redb gives the kernel all of a commit's pages in
one `fdatasync`, and the log's sync queues behind them. The state's pages are now written out 64 at
a time first. At 2,000 commits a second and 1,000 connections, one run each, on a disk that other
work also used:

| | One sync | Paced |
|---|---|---|
| A log sync during a flush, p99 and worst | 15.8 and 117 ms | 3.3 and 8.3 ms |
| Commit p99 with 100,000 and 400,000 files | 33 and 379 ms | 7.7 and 11.0 ms |

Flushing more often was considered: it shortens each burst, but not the disk's queue during it.

That is not the whole cause. On the idle machine the p99 fell to 8.6 and 9.6 ms at 100,000 files, but
was 127 and 151 ms at ten million. We suspected redb truncating the log inside a commit, which takes 94
to 179 ms for 64 MiB on that file system. The second run logged every stall, and showed otherwise: the
log never shrank, and no entry took 30 ms to apply. Two flushes passed with no sync over 30 ms. During
the third, of the same size as the second, the log's syncs on both replicas examined took 30 to 120 ms
for four seconds, and the flush took three times as long. So the one virtual disk slowed down as a
whole under three replicas' scattered writes. Why it does so only sometimes was not found.

## When flushes fall behind

Twelve seconds flat out fit in the 256 MiB of changes that may wait. Thirty do not, at ten million
files: flushing 95 MiB took 11 s and 256 MiB took 18 s, with three replicas on one disk. That run
(commit 2fd4211) made 7,700 commits a second, and stood still for 21 s.

Eighteen of those seconds were a bug. Applying waited for the flush's lock, the next flush took it
first, and applying waited for that one too, although it had made room as it began. It now looks
again. The fix has a test, and has not been measured at that size; those flush times allow about
11,000 a second, in bursts with pauses of about ten seconds. Slowing commits gradually, as the room
runs out, would trade the pauses for steady latency.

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
