# U14: an edit was called archived though the blocks that it inherited had rotted

**Found by** an independent test of release 1. A take's blocks rotted in the bucket. Its author copied it and appended to it, and `sync --archived` exited 0. With that desk gone, both gave EIO.

**Cause.** Archiving looks blocks up, and reads none.

**Fix.** A remembered save records that it inherits. `sync --archived` has the store read and hash each such save once, has the offices mend it, and fails if they cannot (`workstation/src/publish/doubts.rs`).

**Rejected.** Trusting a hash from the last minute, since the rot in the test is seconds old. Reading in the background for every edit: a `cp -r` of ten terabytes, or each change to a large movie's header, would be billed as a whole read though nobody asked.

**Test.** `salvage::blocks::e12_sync_archived_*`.

**Cost.** `sync --archived` reads each edited or copied file from the bucket once. Versions of one file share their reads within one command, but a command after each edit reads the whole file each time. Three tests that counted the bucket's reads now leave this read out.

**Left.** `rushes status` and the hub call such a save archived without that read. Saves of release 1 are not marked.
