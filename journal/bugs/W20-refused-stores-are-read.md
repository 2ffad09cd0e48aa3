# W20: Bytes that a full disk refused were read as the version

**How it showed.** After a failed `msync`, programs here read 800 KB that were in no version.

**Cause.** The kernel keeps pages that it could not write back, and the draft's inode went on as the version's, with
its cache.

**Fix.** An inode that has had a write-back refused never becomes a version's. The next open gets a new one.

**Test.** `cut_short::w20_*`.

**Cost.** That version is read from the disk once more.
