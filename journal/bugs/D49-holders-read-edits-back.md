# D49: LAN-first saves of an open file read its earlier edits back from S3 (open)

**Found by.** An independent tester of the fix for D43, which caused it.

**Seen.** In an office of four, 40 small edits, each with `fsync`, took 330 MiB out of S3. Nothing is lost, but S3 charges for it.

**Cause.** Once a draft has 8 MiB of changed blocks, its saves commit LAN-first. Each asks holders to protect the earlier blocks again.
A holder offers them as newly kept, so the store reads its own copies.

**Tried.** The fix for D47 reaches only the author's own offers. A holder cannot tell this from a file that is saved again to mend rot,
unless the author tells it the draft's age, which changes the peers' protocol. D43 is not undone, because it lost data.

**Test.** `stores::huge_files::known_bug_d49_*`.
