# A log-structured tree for the hub's state

## The problem

The goals at ten million files are 600 bytes a file and a restart in 10 s. redb took 1.7 KB a file, and 23 s at two million, since it [checks its pages only at a start](bugs/H7-flipped-bit-hides-files.md).
[Forgetting](forgetting.md) could not close that gap: a new file with a five-letter name writes 500 bytes of rows, of which 56 are its verdict.
The last commit with redb is the parent of 6f484bbe, "Keep the hub's state in a log-structured tree".

## The choice

| Option | |
|---|---|
| RocksDB | Not built. It would add C++ to every build |
| fjall | Not built. It adds a journal and a table in memory, and the hub has both |
| lsm-tree, which is fjall's lower half | Kept. Each flush is one sorted, atomic ingestion, in LZ4 blocks of 8 KiB |

Reading its source showed four things to work around.

- It never checks the checksum of its list of tables, and deletes any table that is not on the list. The hub checks it first.
- Its reads wait for a lock that it holds through its syncs. So each view holds its own tables, through calls that it does not document, and the version is pinned.
- It deletes merged tables by path, whenever they are dropped. Renaming one state's folder over another's would let the old delete the new one's tables. So folders never move, and a small file names each.
- Its list counts unmerged writes in one byte. A flush waits at twelve.

## Measured

`rushes lab bench hub --files 400000 --connections 1000 --for 4s`, once each, on a shared machine with a load of about 100. The builds were half an hour of other commits apart. Only the sizes are exact.

| | redb | Tree |
|---|---|---|
| The state, for each file | 2,090 bytes | 400 |
| Restart after a kill | 8.4 s | 2.8 |
| Commits a second, at 100,000 and 400,000 files | 7,892 and 10,795 | 7,705 and 7,854 |
| Files imported a second | 31,114 and 28,862 | 28,751 and 26,715 |

At 6f484bbe, on an idle 32-core virtual machine, with `--files 1000000 --connections 2000 --for 4s`:

| | Three runs |
|---|---|
| Restart after a kill, s | 2.7, 3.1, 2.6 |
| Replacing a replica, s | 6.9, 8.1, 8.4 |
| A replica's disk with its log, MiB | 901, 834, 900 |
| Commits a second | 8,609, 8,530, 8,081 |
| Commit p99 at 2,000 a second, ms | 16, 20, 19 |

The runs of 01544c6b beside those failed, as this benchmark's clients speak only their own release's protocol. A run of ten million was stopped after eight minutes, still importing.
**So the rate was not held:** earlier runs on such a machine gave about 14,000, with 5,000 connections and before folders were tallied.

The tree is kept for its size and its restart. The thread that applies is the limit. The first guess was a scan for each new file, and a trace showed that there is none.
A profile put a quarter of that thread in the tree's filters and blocks, for rows that were not read ahead: owners, tallies, backups and the new file's id. They now are. That gain is not measured.

One run of two million files on the shared machine, before that change, gave 580 bytes a file with the log, and a restart in 3.0 s. **Its failover took 41 s.**
Both followers' states were then a third smaller than the leader's, so they seem to have been far behind in applying. Nothing slows a leader for that.
Its logs were not kept, and a run of 1.2 million failed over in 1.3 s. Followers should report what they have applied.

## Ten million files

A run of ten million did not end in 700 s. A growing run on a shared machine had all but stopped after a minute of importing, and over half of the leader's time went on
reading and hashing. `strace` showed why: 3,669 reads in two seconds, all of the same 2.5 MB.

That was one table's filter. Small rows compress so well that a table of 16 MiB had two million. The block cache is split by the number of cores, and takes no
item near the size of a part, so **every lookup read the filter again.** The first guess, that merges were falling behind, was wrong: they took 8%.

| Change | What it removes, in a profile of the leader |
|---|---|
| Filters and indexes are written in parts of 4 KiB. Whole filters from an earlier release stay in memory | That collapse. Pinning every filter was not enough, as the library never pins a new write's |
| Each version of the state remembers ranges that are empty | A fifth of the applying thread, flat out. Every command scanned every level for rows that only an upgraded studio has |
| News for one user goes only to that user's machines | A sixth of the serving threads. Each notice was offered to all 5,000 followers, under one lock |

They were timed only together. `rushes lab bench hub --files 10000000 --for 10s` ran once, in 508 s, on an idle 32-core virtual machine with one disk.
A lab of three workstations ran beside part of the import.

| | Goal | 100,000 files | 10 million | |
|---|---|---|---|---|
| Files imported a second | | 26,309 | 26,244 | |
| Commits a second, flat out | 20,000 | 11,090 | 11,496 | **Missed** |
| Commit p50 and p99 at 2,000 a second, ms | p99 2 times | 9.5, 18.3 | 12.3, 28.8 | Met |
| Listing of 1,000, p99, ms | 2 times | 9.8 | 10.6 | Met |
| A replica's peak memory, MiB | 4,096 | 1,006 | 1,460 | Met |
| Its disk with its log, bytes a file | 600 | | 373 | Met |
| Commits resume after the leader dies; the slowest, s | 2 | | 1.39; 2.07 | Met; **missed** |
| Restarting a replica, s | 10 | | 3.9 | Met |
| Replacing one, s | | | 59 | |

The rate no longer depends on the size. It is probably held by the one thread that applies, whose profile is now flat: lookups in memory, allocation and decoding rows.
Half of these commits replace a stranger's frame unread, and so also write a notice. Applying projects side by side is the next step.

## Crashes and damage

One test flips bits throughout every file of a state, and cuts each short, with the replica stopped and running. Another kills a process amid writes, merges and replacements.
Damage is now found when a block is read, merged or backed up, and no longer at a start. Nothing reads a follower's cold blocks.

Chaos found what those tests could not. Its replicas' disks are FUSE, which, like NFS, keeps a deleted file in its folder while it is open.
Deleting the replaced state after a purge then failed, and stopped every replica. That folder is now left for the next start.

## A billion files, reckoned

| | |
|---|---|
| Disk | 400 GB, and some 150 bytes for each old version that is kept |
| A start | Opens 25,000 tables and keeps their descriptors: 10 to 20 s from a cold SSD |
| Filters | 7.5 GB, in parts. They outgrow the cache at about 30 million files, and then rest on the kernel's |
| A backup, a new replica, or the copy after a purge | One thread reads six billion rows: one to two hours. A purge's copy holds flushes up meanwhile, and so commits. **That gives out first** |
| A round of the collector; a sweep | Hours of one core each, on the leader |
