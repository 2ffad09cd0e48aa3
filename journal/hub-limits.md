# What gives out first at 5,000 workstations and 1 PB

Measured with `rushes lab bench hub --files 10000000 --for 12s` at commit 76e8093: three replicas and
5,000 clients on one quiet 32-core machine with one disk and 125 GB of memory, so the state was in
the page cache. What follows for 100 million files is scaled from that, not measured.

| | 100,000 files | 10 million | 100 million, reckoned |
|---|---|---|---|
| Commits a second, flat out | 19,500 | 13,800 | A few thousand, once leaves come from the disk |
| Commit p50 and p99 at 2,000 a second | 3.1 and 26 ms | 3.6 and 73 ms | |
| A replica's peak memory | 1.3 GiB | 3.1 GiB | The same: its caches are bounded |
| A replica's disk | 0.8 GiB | 14.7 GiB | 150 GiB, and more with history |
| Replacing a replica | | 81 s | 14 minutes, if the link keeps up |

In the order that we expect to meet them:

1. **The backup.** Each is whole, and the hub rests twenty times as long as one takes. If it takes
   as long as copying a replica, a backup of 100 million files is up to five hours old, and
   everything since rests on workstations resubmitting. The state file also grows by all that is
   written while one is read. Shipping the log between whole backups would fix the first, and make
   the second rare.
2. **History.** Nothing is ever dropped: versions, verdicts, audit records, and a hash for each log
   entry. The state grows with saves, not with files. A million saves a day is about half a terabyte
   a year.
3. **The thread that applies.** It is one thread, and waits for each page that it misses. Flat out, the
   machine was two-thirds idle. With the state out of memory, an edit of a cold file costs several
   disk reads in a row. Reading a batch's rows ahead, in parallel, is the next step; after that, a
   Raft group for each set of projects. Ordinary work is far below this: 5,000 people who each
   save once a minute make 83 commits a second. Imports and render farms are what come near it.
4. **One leader for every connection.** Followers can answer reads and feeds, but clients prefer the
   leader. It sends 12,500 pulses a second, and a failover means 5,000 handshakes at once. A replica
   accepts 16,384 connections.

The petabyte itself never reaches the hub, whose record of a file is the same size whatever the
file's length. It is the store's problem: a billion blocks, none ever deleted.
