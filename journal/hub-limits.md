# What gives out first at 5,000 workstations and 1 PB

Measured with `rushes lab bench hub --files 10000000 --for 12s` at commit 0435445, once: three replicas
and 5,000 clients on one quiet 32-core machine with one disk and 125 GB of memory, so the state was in
the page cache. What follows for 100 million files is scaled from that, not measured.

| | 100,000 files | 10 million | 100 million, reckoned |
|---|---|---|---|
| Commits a second, flat out for 12 s | 31,700 | 23,600 | What the disk can write: see 3 |
| Commit p50 and p99 at 2,000 a second | 3.0 and 8.6 ms | 3.4 and 127 ms | |
| Commits resume after the leader dies | | 1.4 s | The same: nothing in it reads the tree |
| A replica's peak memory | 1.5 GiB | 1.8 GiB | The same: its caches are bounded |
| A replica's disk | 1.1 GiB | 14.3 GiB | 150 GiB, and more with history |
| Restarting a replica killed just after that burst | | 25 s | Bounded by the unflushed changes, not by the tree |
| Replacing a replica | | 55 s | 9 minutes, if the link keeps up |

In the order that we expect to meet them:

1. **The backup.** Each is whole, and the hub rests twenty times as long as one takes. If it takes
   as long as copying a replica, a backup of 100 million files is up to three hours old, and
   everything since rests on workstations resubmitting. A new leader starts one at once. The state
   file also grows by all that is written while one is read. Shipping the log between whole backups
   would fix the first, and make the second rare.
2. **History.** Nothing is ever dropped: versions, verdicts, audit records, and a hash for each log
   entry. The state grows with saves, not with files. A million saves a day is about half a terabyte
   a year.
3. **Writing the state.** In a large tree each edit rewrites several scattered pages, and one thread
   flushes them. **The rate above is a burst's.** With three replicas on one disk, flushes kept up with
   only 8,000 to 11,000 commits a second, and [the leader slows commits](hub-storage.md#when-flushes-fall-behind)
   to match: over 30 s the rate is about 15,000. A disk for each replica should help; after that, a
   log-structured store.
4. **The thread that applies.** Its rows are [read ahead](hub-storage.md#the-applying-thread), four at a
   time, which will be too few once they come from the disk. After that comes a Raft group for each
   set of projects. Ordinary work is far below this and the last limit: 5,000 people who each save
   once a minute make 83 commits a second. Imports and render farms are what come near them.
5. **One leader for every connection.** Followers can answer reads and feeds, but clients prefer the
   leader. It sends 12,500 pulses a second, and a failover means 5,000 handshakes at once: the
   slowest commit across one took 1.9 s, and up to 2.8 s in later runs. A replica accepts 16,384 connections.

The petabyte itself never reaches the hub, whose record of a file is the same size whatever the
file's length. It is the store's problem: a billion blocks, none ever deleted.
