# D49: LAN-first saves of an open file read its earlier edits back from S3

**Found by.** An independent tester of the fix for D43, which caused it.

**Seen.** In an office of four, 40 small edits, each with `fsync`, took 330 MiB out of S3. Nothing was lost, but S3 charges for it.

**Cause.** Once a draft has 8 MiB of changed blocks, its saves commit LAN-first. Each asks holders to protect the earlier blocks again.
A holder offered them as newly kept, so the store read its own copies.

**Fix.** An author's order to hold a block says how long it has been staged, and the holder's offer counts from then, as the author's own does since D47.
Of several such times the latest counts, so a file that is saved again to mend rot still has the store read its copy (D43).

**Test.** `stores::huge_files::nor_do_they_*`, which was the expected failure. `stores::rot::*` guards D43.

**Cost.** One more field in the peers' protocol.
