# Y41: a bucket's odd answers crashed the store, went untold, or stopped every round

**Found by** an independent test of release 1.

**Cause.** S3 answers a failed bulk deletion with 200 and an error for each key. The library keeps no code of those, so a refusal was not reported, and it panics at a key that it did not send.
Apart from that, any stray file in `v1/doomed` was taken for a damaged record (E49).

**Fix.** Such an answer is given a status before the library sees it (`store/src/bucket/s3/bulk.rs`). The program aborts at a panic, so it could not be caught. Only names of the form `ROUND-BATCH` are records.

**Tests.** `bulk::tests::y41_*` and `doomed::tests::e49_*`.
