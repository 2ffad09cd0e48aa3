# D54: commands blamed the network for a store whose bucket was away

**Found by.** An independent tester, as a lead. The author of this fix reproduced it.

**Seen.** With the bucket's `v1/id` gone, `admin verify` and a queued save's reason said that the store could not be reached. `doctor` said to check the firewall.

**Cause.** To a request, a store without its bucket is an outage like any other, and the commands repeated the request's error.

**Fix.** All three say that the store answers but cannot use its bucket, and where to see why.

**Test.** `stores::false_comfort::verify_doctor_and_status_*`.
