# E30: a purge counted blocks whose DELETE got 404

**Found by** an independent test against a faulty S3 service.

**Showed.** It reported ten blocks deleted, and all were in the bucket.

**Cause.** A 404 for the whole request was taken for an absent key.

**Fix.** On S3 any error fails the round, and the next one deletes them.

**Test.** `e30_a_purge_whose_delete_got_404_fails_and_the_next_deletes_its_blocks`.
