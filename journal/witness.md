# The bucket as the hub's witness

The commits between 01544c6b and 197ce191 were folded into the latter, so the ids given here for them no longer resolve.

## The problem

Destroy the hub and a save's author just after `rushes sync --archived`, and restore: none of 20 saves came
back, though the bucket had every block. The log reached the bucket every 30 s, and workstations sent the rest
again. By their titles, about 61 of the 88 H bugs came from a hub that had confirmed history and then lost it.

## The rule

Nothing is answered or shown until its log entry is in the bucket, in a segment whose number can be written
once. Each number has one content, so there is one history, and every state file and backup is a prefix of it.

The leader writes one segment at a time, with all that is waiting. If the number is taken, it reads that segment.
One with its own log's entries was written by an earlier leader, or by an attempt that seemed to fail, and it goes
on from there. Any other fences it: it serves nobody. It asks a majority first, as it may only have been deposed.

## Where the gate stands

**First plan: before applying.** Answers, feeds and backups all come from applied state, so one wait in the
state machine would cover them. It was dropped on reading the code, and never built:

- A position's hash covers the entry's verdicts. A segment could not say where it ends before it was applied.
- Admission, membership changes and `catch_up` each wait for an entry to be applied. Each would have needed a way
  round the gate, or a replica that restarted with the bucket away would never have served.
- Entries are applied in order. A renewal behind a waiting save would wait too, and its lease would lapse.
- Applying and the put would have taken turns.

**Built: before showing.** A view of the state was already a stamp over rows that are never overwritten. So the
state keeps two: all that Raft has applied, and the end of the last recorded segment. Clients, feeds, flushes,
snapshots and backups get the second. openraft never waits for the bucket, and sees only a snapshot that is a
little old. A flush writes each row as of the shown stamp, and carries later versions over in memory.

What it costs is that a replica must learn how far the bucket has got. Followers keep a question open at the
leader. Each entry carries the leader's bookmark, so a replica with a long backlog can flush as it goes. The
bookmark is noted in the log's header 100 ms after it moves, so a restart with the bucket away shows what it did.

## What does not wait

| What | Why it is safe |
|---|---|
| Leases of `flock` and `fcntl` | Raft still orders them. The answer has the shown position, and no entry that is not shown. A lock on a file whose last change is unrecorded waits for it. A recovered hub grants none for 20 s |
| A lease that [stands in for a lock file](bugs/H99-lock-files-without-the-bucket.md), after 30 s | The same. Rival claims are held until its holder's changes have arrived |
| A revocation, with the bucket away | Losing it gives back only what the machine had. The command says that it is unrecorded |
| A store's invitation, join, address, claim and stamps | No commit could ever be recorded otherwise. This replaced the plan's store that dials in with the recovery key |
| A workstation's new home, after a reboot | Its leases depend on it, and it is said again |

Grants reach the bucket within a second, so a restored hub knows the locks that are held for long. Renewals earn a
segment only by piling up to 1 MiB, so an idle studio writes none. A release is fed to waiters at once, outside any
position. A workstation sends leases in batches of their own, since its four batches of saves may all be waiting.

The first design left two ways to two holders, both found by reasoning:

- A lock that shares a batch with its file's save is granted in Raft, and answered only when the bucket returns.
  Nobody renews it meanwhile. So a workstation asks again for any grant that is ten seconds old when it arrives.
- A renewal named the last position that its sender had seen, and waited until that was shown. After a failover
  with the bucket away it might never be. It is now enough that Raft has applied it.

## Bounds

| Unrecorded, in memory | Then |
|---|---|
| Anything, once an append has failed or taken 3 s; or 64 MiB | Changes stay with their senders |
| 128 MiB | No new locks |
| 256 MiB | No renewals. Afterwards holders get 20 s to renew before any grant |

## Gaps

A missing segment before the new one means that the bucket has gone back, lost an object, or is new. The store's
stamps have already refused a copy that lacks blocks, unless an operator accepted it. So the leader checks that the
bucket's last segment is its own, backs up, and writes an empty segment in the gap. Segment 1 follows a backup in
the same way, in a new studio and after an upgrade. The leader also keeps reading back the segments since the newest
backup, and backs up past one that is damaged.

The upgrade is refused while an earlier release's recovery is under way. That release recorded no end of one, so it
counts as over after a week, after `give-up`, or once every workstation that ever saved has been heard.

## Evidence

The 20 saves now all come back. With a fault planted that shows entries at once, the seeded test that destroys every
replica fails on its first seed, and both of two rival leaders confirm, over a folder and over MinIO.

## What it costs

The reckoning was one put more for a lone commit, and one to two under load, as it also waits for the segment in flight. That held.
Several segments in flight would lift it, but the check for the one before forbids that, and it was not tried.

Release builds took turns on an idle 32-core virtual machine, `01544c6b` first, with the [manual's commands](earlier-figures.md#against-01544c6b).
`hub` on a folder and `single` ran at `93758355`. The rest ran at `ccbdcb3b`, on another such machine, with both builds given the benchmarks of `d810b0d3`.
In that batch's third runs the processors waited 153 s (old) and 300 s (new) for their host, against under 5 s in the others.
S3 is MinIO, behind a proxy that adds 50 ms to each request. A bare put was not timed: the differences suggest 60 ms. No answer was wrong.

| ms, unless named | Folder | `01544c6b` | S3 | `01544c6b` |
|---|---|---|---|---|
| `turns`, p50: 1 KB save until read elsewhere | 12.8, 12.9, 29.1 | 7.3, 10.3, 18.0 | 334, 328, 331 | 270, 274, 292 |
| 100 KB | 15.4, 14.4, 24.5 | 9.6, 12.4, 25.1 | 338, 336, 333 | 272, 274, 291 |
| `flock` | 20.8, 19.4, 33.4 | 12.4, 15.1, 39.5 | 339, 334, 335 | 273, 275, 297 |
| Lock file | 25.1, 24.7, 43.7 | 12.3, 13.3, 33.1 | 395, 395, 396 | 223, 224, 235 |
| SQLite | 37.9, 35.3, 52.3 | 23.2, 30.4, 56.2 | 350, 346, 353 | 293, 329, 295 |
| `hub`, first pass: commits a second | 14,049, 14,898, 13,831 | 12,140, 11,586, 11,438 | 12,074, 11,656, 12,886 | 12,263, 10,726, 11,820 |
| Second pass | 13,715, 13,711, 14,203 | 12,579, 11,061, 10,888 | 11,430, 11,281, 8,665 | 11,948, 11,104, 10,829 |
| Its p50 at 100 a second | 4.9, 5.1, 6.3 | 3.0, 3.3, 2.9 | 86, 86, 85 | 3.0, 3.5, 3.2 |
| p50 at 2,000 | 9.8, 10.1, 10.8 | 3.7, 4.1, 3.9 | 93, 93, 97 | 3.5, 5.0, 3.6 |
| p99 at 2,000 | 21, 19, 21 | 10.0, 8.2, 7.9 | 126, 125, 152 | 8.8, 12.4, 8.0 |
| Gap at failover, s | 1.41, 1.50, 1.35 | 1.30, 1.31, 1.26 | 2.06, 1.91, 2.83 | 1.29, 1.28, 1.18 |
| Slowest commit across it, s | 2.07, 1.74, 1.71 | 1.70, 1.79, 1.73 | 2.29, 2.07, 8.71 | 1.62, 1.98, 1.63 |
| `handoff`, until read, s: LAN-first | 0.71, 0.71, 1.06 | 0.67, 0.70, 0.97 | 0.77, 0.74, 0.74 | 0.68, 0.67, 1.71 |
| Store-first | 2.62, 2.65, 2.63 | 2.58, 2.59, 2.66 | 4.10, 4.12, 4.44 | 4.01, 3.96, 4.66 |

- **Over S3, 100 commits a second already keep a segment in flight**, so the goal of one put is missed from there up.
- A turn at a lock file grew by three puts. It makes three commits in a row: the lock's creation, the save and the removal. That was reasoned, not traced.
- Failover over S3 grew by about 0.7 s, which is a dozen requests in a row. That has not been traced, nor why the rate on a folder rose.
  There the leader used 5.0 to 5.3 cores, against 3.5 to 3.8.
- The fear that the leader's check of its disk would hand over under load was wrong: it never did, in twelve flat-out passes of 5 s.
  A tree of millions of files, which is bound by the disk, was not tried.
- The first SQLite benchmark failed with "disk I/O error", as the manual says a connection from before a colleague's commit does. It now opens the database again.

The release's other changes, such as health checks, the bounded flow to the bucket and proofs of loads, cost nothing that three runs can tell from noise:

| | New | `01544c6b` |
|---|---|---|
| `single --size 1GiB --files 2000`: 100 KB save, p50, ms | 2.51, 2.39, 2.62 | 2.04, 2.58, 2.38 |
| Small save readable elsewhere, which waits for the witness, ms | 11.4, 10.4, 11.9 | 8.2, 10.4, 8.7 |
| Small files created a second | 596, 707, 646 | 693, 565, 632 |
| Large write, GB/s | 0.92, 1.00, 0.92 | 0.98, 0.89, 1.06 |
| Cold read, GB/s | 1.27, 1.34, 1.28 | 1.29, 1.19, 1.24 |
| Cached read, GB/s | 1.62, 1.78, 1.90 | 1.88, 1.66, 1.80 |
| Idle memory, MiB | 32.6, 32.6, 32.9 | 32.7, 32.7, 32.4 |
| `crowd --readers 16 --size 256MiB --tmpfs --case file`: slowest over the floor | 1.013, 1.014, 1.026 | 1.013, 1.015, 1.305 |
| CPU seconds a GB | 6.0, 5.9, 6.1 | 5.5, 6.0, 7.0 |
| `bucket --size 256MiB --huge 2GiB --rounds 1`: a read's share of the link | 0.91, 0.94, 0.95 | 0.92, 0.94, 0.92 |
| Save archived, s | 4.58, 4.65, 4.80 | 5.74, 4.51, 6.43 |
| One byte committed, which waits for the witness, s | 0.53, 0.52, 0.52 | 0.46, 0.47, 0.47 |

### Reconnecting

`TMPDIR=/dev/shm rushes lab bench reconnect` ran only once for each build and kind of bucket. [The manual](earlier-figures.md#reconnecting) has the three runs that finished.

**Over S3, `d810b0d3` failed**, and gave no figures. The first burst had been decided and read back, and no fault was under way. One `rushes release` then
got "the hub or its bucket went out of reach before it answered". `f88d2516` then failed in the same way in three runs of three.
Each time the hub warned that a segment had taken over 3 s, and the run ended about 27 s later. So one append seems to hang until the workstation gives up.
The runs of 01544c6b beside those had no error when they were stopped at 162 s. Six workstations over S3 passed, on another machine.

No append hung. 80 workstations with 125 saves each failed too, and the store's log showed every try ending after 50 ms with a closed connection.
The burst had left its pool full of idle connections. MinIO closes those after about 30 s, and the lab's proxy, like a NAT, passed that on only when one was used.
The pool kept them for 90 s, and each retry spent one. A store now gives up a connection after 10 s idle, which costs a handshake after a quiet spell. The proxy is unchanged.

Reconnecting later slowed to 4.2 s on a folder and 9.4 s over S3. The store's counters showed why. Coming online voids every receipt, as the bucket may have gone back together with the hub,
and each small save was then sealed and written again. With 100 workstations on a busy machine, almost nothing reached the hub for seven seconds.
A save that the store has had now only asks for a new receipt, which costs one lookup. At first, half of the bytes were still sent again: workstations took the busy store
for absent, and fell back on uploading. A small save now waits for it. A workstation with queued saves in a pin still seals them again.
Keeping the old receipt while the store's connection lasts would cost nothing, but needs a proof, and was not built. **The gain has not been timed.**

## Limits

- After a failover with the bucket away, the new leader cannot tell whether the old one answered its last entries.
  `rushes sync` then fails, and a workstation that did see them lists no new folder, until the bucket is back.
- A replica whose disk ends exactly before a vanished segment can write that number again. It is fenced at the next.
- A lone replica that restarts with the bucket away cannot tell whether its disk has gone back, so `rushes sync` fails then too.
- A new file cannot be locked with the bucket away, as the hub does not know it yet.
