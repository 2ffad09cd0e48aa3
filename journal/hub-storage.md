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

redb has since [given way to a log-structured tree](hub-engine.md), under the same map of changes.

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

Reading ahead then turned out to stop working under a long load. Counting that thread's cache misses showed
that they were always its lookups less about 54,000, for each flush. That is when the row cache filled, and
it then kept 3% of its room for rows read only once, so they left before their turn. With half kept for
them (6eba9d1), a follower missed 15,000 of 220,000 lookups, where it had missed 80,000 of 134,000.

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

That was not the whole cause. On an idle machine the p99 fell to 8.6 and 9.6 ms at 100,000 files, but
was 127, 151 and 154 ms at ten million. We suspected redb truncating the log inside a commit, which takes
94 to 179 ms for 64 MiB on that file system, but the log never shrank. The log's syncs themselves took 30
to 120 ms during some flushes.

The kernel's counters showed why. At 2,000 commits a second a flush writes four pages for each commit,
and with three replicas' logs that is 23,000 to 33,000 writes a second, about all that the virtual
disk can do. We then switched settings on one running hub of ten million files, 28 s each, in this order:

| Writes at once | | Commit p50, p90 and p99, ms | Log syncs over 30 ms |
|---|---|---|---|
| 64 | As before | 3, 19, 142 | 63 |
| 64 | From the file's end backwards | 6, 56, 108 | 169 |
| **16** | Backwards | 5, 14, 26 | 3 |
| 64 | Backwards, resting twice as long as each group took | 3, 13, 51 | 93 |
| 64 | As before | 5, 22, 38 | 34 |
| 64 | Backwards | 7, 27, 64 | 42 |
| 16 | Backwards, resting as long as each group took | 3, 10, 52 | 30 |

Going backwards tested a guess that the kernel's elevator starved the log while it climbed through the
state file. It made no difference that shows through the noise. Rests made flushes last 8 to 12 s, so each
next one was larger. Sixteen, forwards and with no rests, is kept.

## When flushes fall behind

Twelve seconds flat out fitted in the 256 MiB of changes that could wait, and gave 23,600 commits a
second at ten million files. Thirty did not: that run (commit 2fd4211) made 7,700, and stood still for 21 s.

Eighteen of those seconds were a bug. Applying waited for the flush's lock, the next flush took it
first, and applying waited for that one too, although it had made room as it began (fixed in 2b468e1).
The next run printed nothing in 560 s, and we feared a hang. We found none in any later run: the benchmark
takes 420 to 470 s on a good host, and was silent for nearly all of it. It now names each step.

That fix gave 16,200 a second with a pause of 3 s, and showed something worse: **the failover just
afterwards took 7 s**. The new leader was elected on time. But a follower syncs its log whether or not it
has room to apply it, and by the timings this one had a backlog to work off, behind a flush.

So the leader now slows the entries that it proposed, and followers apply freely (60a7ca1). The room that
is left is spread over as long as the last flush took, or the present one so far if that is longer. That
uses about two thirds of the room, which was raised to 384 MiB so that flushes stay as large as they were;
the last third is a slower follower's slack. Followers do not report their room, so one with a much slower
disk than the leader's can still build a backlog. Pacing by the flush's own progress would be smoother,
but redb gives no measure of it across inserting, checksums and writing.

### Faster flushes

A flush of 194 MiB took 13.3 s: 7.8 inserting, 3.5 for checksums and copying to the kernel, and 2.0 waiting
for the disk. It dirties about two pages for each commit. Past half of redb's cache, each is spilled, read
back for its checksum, and written again.

Commit 7cbe68f avoids that with unsynced transactions of 20,000 rows, and moves reading and write-out
to other threads. One run each, 40 s flat out, one after the other on the same hub:

| | Files | Commits a second | MiB flushed a second |
|---|---|---|---|
| One transaction | 3 million, on a busy machine | 14,700 | 16 to 21 |
| Steps | | 12,800 | 10 to 21 |
| Steps and threads | | 14,200 | 11 to 26 |
| One transaction | 10 million, on an idle one | 8,000 | 10 to 13 |
| Steps and threads | | 12,100 | 11 to 16 |

The last row may be a real gain, but it also ended with more unflushed. The time saved in the processor
mostly came back as waiting for the disk. It was removed, because redb makes unsynced transactions
durable when it closes, and half a flush must never be.

The limit is the layout. An edit rewrites a random leaf of files, one of history, and their branches, and
redb puts each in whichever hole is free. So 20,000 commits a second need about 40,000 scattered
writes a second from each replica. A disk for each replica may give that. Otherwise it takes a
log-structured store, which is a new format.

### Every full run

Ten million files, each run on a freshly started machine of the same kind, except that the last two shared
one. Their disks differed, so neighbouring rows compare only roughly.

| Commit | Flat out for | Commits a second | Slowest, s | Commit p99 at 100,000 and 10 million files, ms | Failover: gap and slowest, s | Restart, s | Replacement, s |
|---|---|---|---|---|---|---|---|
| 0435445 | 12 s | 23,573 | | 8.6, 127 | 1.43, 1.92 | 25.5 | 55 |
| 2fd4211 | 30 s | 7,735 | 21 | 9.6, 151 | 1.29, 1.70 | 1.0 | 66 |
| 55cb1c2, with timers | 30 s | 16,190 | 3.1 | 31, 154 | 7.00, 7.25 | 15.6 | 79 |
| 965c0e4 | 30 s | 15,286 | 1.4 | 9.0, 21 | 1.31, 1.87 | 16.2 | 123 |
| c21269b | 30 s | 14,975 | 1.4 | 8.2, 71 | 1.20, 2.30 | 17.0 | 75 |
| c21269b | 30 s | 14,877 | 1.6 | 6.6, 27 | 1.32, 2.78 | 19.9 | 61 |

Slowing commits gained no throughput, and may have cost 7% of it over 30 s. It bought the slowest commit
and the failover.

## A snapshot sent twice

With slow flushes, replacing a replica took 123 s, and once over 136, where it had taken 55 to 79. About
one more copy of the state was written. The purge checked the hold on the log, waited for a flush, and did not check
again. A snapshot that set out meanwhile was older than the purge, so its receiver needed another. That
reading fits the counters and a test shows the race, but those runs' logs were not kept to confirm it.
With the second check (72cc698), replacements took 75 and 61 s.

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
