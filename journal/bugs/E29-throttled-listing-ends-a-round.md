# E29: one throttled listing ended a round

**Found by** an independent test against a faulty S3 service.

**Showed.** A single 503 failed a purge.

**Cause.** The collector's listings went round the code that repeats requests.

**Fix.** Each page is a request of its own, which starts after the last name.

**Test.** `e29_a_purge_outlasts_a_throttled_listing`.
