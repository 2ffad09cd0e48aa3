# H132: a failed `join` uses up its token

**Found by** an independent test of the operator's tools.

**Showed.** With the store down, it fails and blames the hub.

**Cause.** The enrolment takes effect once the store is back.

**Open.** No fix has been tried, and it has no test.
