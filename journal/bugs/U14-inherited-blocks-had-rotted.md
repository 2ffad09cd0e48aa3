# U14: an edit was called archived though the blocks that it inherited had rotted

**Found by** an independent test of release 1. A take's blocks rotted in the bucket. Its author copied it and appended to it, and `sync --archived` exited 0. With that desk gone, both gave EIO.

**Cause.** Archiving looks blocks up, and reads none.

**Fix.** A remembered save records that it inherits. `sync --archived` has the store read and hash each such save once, has the offices mend it, and fails if they cannot (`workstation/src/publish/doubts.rs`).

**Rejected.** Trusting a hash from the last minute, since the rot in the test is seconds old. Reading in the background for every edit: a `cp -r` of ten terabytes, or each change to a large movie's header, would be billed as a whole read though nobody asked.

**Test.** `salvage::blocks::e12_sync_archived_*`.

**Cost.** `sync --archived` reads each edited or copied file from the bucket once. Versions of one file share their reads within one command, but a command after each edit reads the whole file each time. Three tests that counted the bucket's reads now leave this read out.

**Left.** `rushes status` and the hub call such a save archived without that read. Saves of release 1 are not marked.

## Reading is a step of archiving

That fix left `status`, the hub and every colleague calling such a save archived, and read the whole file at each command.

| Option | Verdict |
|---|---|
| Read before every commit | A `cp -r` of a project would commit at the bucket's speed |
| Always read afterwards | Each append to a log would be unarchived for a moment, and a purge refuses a project that has such a save |
| Count a block's writing as a reading | It finds nothing in a disk that takes writes badly, or in the case that showed the bug |
| **Read a small file beside its receipt, and any other afterwards** | Chosen |

**Fix.** A store remembers for a day which blocks it has read for this purpose (`store/src/walk/reading.rs`). A commit waits up to half a second for that, for 32 MiB of files at a time.
Any other copy or edit is sent as *unread*, and no receipt archives it. Its author has it read once every block is there (`publish/archive/reading.rs`), and the hub does so if the author has gone.
Anyone's `sync --archived` has the unread saves under its path read and mended (`commands/sync/unread.rs`). The drive no longer marks what inherits.

**A wrong guess.** Saves that name a stored file whole were first all taken for renames, which inherit nothing new. A `cp` is one too, and three tests caught that.

**Tests.** `stores::rot::u14_*`, and `saving::u14_*` in the ledger. `one_changed_byte_*` has its limits of release 1 again, for the day's second edit. `assert_edits_are_not_read_back` counts repeats over all its rounds.

**Cost.** The bucket is read once for each copied or edited file on each day that it is edited, and again after a store's restart. Such a save is unarchived until then.
One that inherits a block in cold storage, or one that nobody can mend, stays unarchived.

**Left.** A block can rot in the day after its reading. A rename, a restore and a resolve read nothing.
