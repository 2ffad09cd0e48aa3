# Growing files

## The problem

A recording was invisible until it was closed, and an open file kept its version. Whole-reads had to stay true, history had to stay short,
and the tenth hour had to cost what the first did.

## What was chosen

**A checkpoint is a save.** It goes through the same queue, receipts and base check, so crashes, failover and the collector's bar need no new rule.

**A reader moves on only within a run:** a stretch of checkpoints of which each extends the last. The draft knows what it has shown, and a write there
ends the run, after one last checkpoint. So all that a reader has read is one version: the last that it reached. The feed may skip entries, so each entry also carries the end of the run before.

**Each checkpoint takes the last one's row,** and the collector may then free the old root and tail. So nothing may rest on one: colleagues cannot open it to write,
and `copy_file_range` copies its bytes. A checkpoint that ends a run, has stood for 30 seconds or is in a snapshot keeps a hidden row. Colleagues wait 60.

**It ends at a settled cut** at least 64 KiB back, if there is a new one, so nearly every block is sent once. A slow file shows what was there at the look before, in blocks that double in size.
Sealing resumes from the last checkpoint's list. One is in flight at a time, so a slow link gets fewer and larger ones.

| Rejected | Why |
|---|---|
| A row for each checkpoint | 5,000 rows an hour, each holding a root and a tail |
| A side table of roots | A second kind of liveness for the collector, backups and salvage |
| Rebasing the draft on each stored checkpoint | The write window does that already, when the disk needs it |
| Committing what a crash leaves | Unsynced bytes may differ from those that were shown |

## Measured

`lab bench live`, 50 Mbit/s for 20 s, 1 Gbit/s and 20 ms, full caches. One run of a debug build on a shared and overloaded machine, so these are no published figures.

| | Median | Worst | Goal |
|---|---|---|---|
| Behind, at the next desk | 0.64 s | 1.25 s | 2 s |
| Behind, in another office | 0.79 s | 1.36 s | 3 s |

The uplink carried 1.008 times the file. The recorder took 1.36 s of CPU for the first half and 1.44 s for the second.
Over four minutes at 20 Mbit/s, the halves took 10.6 and 12.2 s, and the worst lags were 1.5 and 1.6 s. Hours were not tried.

At 1 Mbit/s the worst lags were 1.6 and 1.7 s, and the uplink carried 2.9 times the file, as its tail is sent again until it fills a block.

## How it is checked

The simulator's `recording` scenario checks that all a follower has read is one version. It catches two planted bugs: runs that outlast a rewrite, and no last checkpoint.
`audit/drills/growing.py` follows a recording from outside while machines and the leader are killed.

## Wrong guesses

- That a field could be left out of a row when it is empty. Rows are positional, and the hub panicked at the first checkpoint.
- That only a save changes an entry's content. A restore kept the old run, so a follower moved on to other bytes. The simulator found it, in one seed of 600.
- That only writes and copies of the file build on a checkpoint. [Its path in history and renames did too](breaking-growing-files.md).

## Still open

- Pins and warming orders go through the whole list of blocks at each checkpoint.
- So does the store's walk for the archive. It is repeated less often as it gets slower, and checkpoints keep their staged bytes until it ends.
