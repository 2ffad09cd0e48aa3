# Testing the hub's engine, its forgetting, and usage

An independent test of [the engine](hub-engine.md), [forgetting](forgetting.md), [usage](usage.md) and [restoring a snapshot](restoring-a-snapshot.md),
on labs of under 3,000 files, on a shared machine. No save was lost or applied twice.

## Found

| | |
|---|---|
| After `mv sub SUB`, restoring a snapshot succeeded, and `sub/x` stayed missing. It compared the hub's keys, which ignore case | Mended |
| Restoring one file from a snapshot reset the modes of the folders above it | Mended |
| A program that closes its file, and opens it again to write its header, gets EDQUOT if that file has filled the project | Documented. It is told, as on any full disk |
| Deleting made room after one to four seconds, and not "at once" | Documented |

## What held

For a power cut, the replica's disk was an ext4 image. A preloaded library killed it just before its Nth sync, rename or unlink.
The image was then copied while still mounted, so without the page cache, and the copy took its place. That tears no sector.

| Tried | |
|---|---|
| Converting a killed hub of 01544c6b | Cut at each of its 30 steps, one after another on the same disk. With a full disk it says so, and leaves the old file |
| Starts, flushes and merges beside saves | 23 cuts, 17 of them on a lone replica. All 2,084 saves were read back |
| Receiving a state; backing up | 9 cuts; 8 kills, of which 3 came before the backup's end |
| A replica's old disk, its disk from before the upgrade, and a full one | The first two caught up. The third stopped with its cause, and lost nothing |
| The engine beside a map | 140 writes of up to 80 MB, with deletions and restarts, ending at 880 MB. The suite's tables are too small to fill a level |
| A workstation's disk from 48 days before | Its queue had saves, a rename, a deletion, a folder, a conflict and a patch of an expired file. None was repeated. New edits on top committed, or became conflicts |
| `restore --at` and snapshots after forgetting | Each was right or refused, for a snapshot of a growing file too |
| `usage` | Right after a census, checkpoints, forgetting, a restore and `--backup`. It counts a checkpoint that a snapshot keeps, which `history` does not show |
| A quota reached during SQLite's transactions, in three journal modes | Open connections commit, and new ones are read-only. vim in four modes, `sed -i` and rsync save whole or leave the old file |
| Restoring a snapshot beside conflicts, open files, a recording, a reservation and 152 appends | All work stayed in a file, a side or a history |

A wrong guess: that the tree might put an older table ahead of a newer one, as lookups here take the first that they find. Its source guards against that.

## The replaced tests

| Test | |
|---|---|
| `no_damage_hides_or_changes_a_row_*` | Stricter on answers: it compares every value. It no longer demands a refusal at the start, which is the design |
| `g4_*`, of a purge | It now proves that it can find the name first. But tables are compressed, so a search of their bytes could miss one |
| The other tests of the hub's files, the console's two, and the ledger's `expire` | As strict |
