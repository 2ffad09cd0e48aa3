# D53: a bucket that refused reads held up saves of what it already had

**Found by.** An independent tester of the fix for D43, as a lead. The author of this fix reproduced it.

**Seen.** S3 answered 503 to every read of a block, and took writes. A save of content that it already had waited 30 s for each batch of blocks.

**Cause.** Since D43 the store reads its own copy before it says that it has one, and that read was repeated like a program's.

**Fix.** An offer waits three seconds for that read. Then the block is sent again, which is always safe.

**Test.** `s3::a_bucket_that_refuses_reads_*`.

**Cost.** While reads of the bucket take over three seconds, content that it has crosses the uplink again.
