# H143: a leftover `--new-bucket` brought back a bucket that had been given up

**Found by** an independent test of the operator's tools.

**Showed.** A store restarted with its old options, took the studio back to its bucket, and an archived save gave EIO.

**Cause.** The option named only the bucket.

**Fix.** A bucket that has a hub's log, and is not the studio's, is accepted only under a name that includes the studio's last change of bucket. So a new studio also refuses another studio's bucket.

**Test.** `stores::used_buckets::h143_*`.

**Left.** A bucket that only 01544c6b or an earlier release has used has no log, and counts as new.

**Since release 2,** a bucket with any block counts as used too. An independent test had shown an archived save giving EIO after such a return. The operator then copies the longer name once. The test is `h143_a_bucket_with_blocks_*`.
