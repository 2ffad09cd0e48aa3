# D1: saves were archived into an unmounted bucket

**Seen.** With the bucket's disk unmounted, the store wrote into the bare mount point and gave receipts. Authors dropped
their bytes.

**Cause.** Writes went by path and made missing folders. The id was checked only by a probe, whose verdict no request looked
at.

**Fix.** Every request to a folder opens it, checks the id, and works from that descriptor (`store/src/bucket/folder.rs`).
On any backend, an answer that lets a machine drop bytes is followed by a check of the id that began after the work; callers
share checks. Checking only afterwards was not enough for folders: it fills the root disk, and the disk may come back
between the write and the check.

**Test.** `faults::nothing_is_written_or_vouched_for_where_the_bucket_used_to_be` in the store's tests. Chaos unmounts the
bucket.

**Cost.** One read of the id for each request to a folder, and one more lookup's latency for each write, offer and receipt.
