# H117: a restore called one refused request damage

**Found by** an independent test over a faulty S3 service.

**Showed.** After one passing 403 it called a sound segment damaged, and advised `--accept-loss`.

**Cause.** The store gave the same answer for a refusal as for an unreadable object.

**Fix.** A refused read is repeated for 15 s, and then fails as an outage. A segment in cold storage is named as such.

**Test.** `h117_a_segment_that_the_bucket_refuses_is_asked_for_again_and_never_given_up`.
