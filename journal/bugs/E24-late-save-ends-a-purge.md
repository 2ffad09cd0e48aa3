# E24: a late save called off a purge in silence

**Found by** an independent test of retention and purging.

**Showed.** A queued save brought a deleted project back, and its purge never ran. Nothing said so.

**Cause.** A round deleted any order whose deletion had been undone.

**Fix.** The order stays, suspended, until it is given again or cancelled. `admin status` shows that at once, and the next round audits it. The save still commits.

**Test.** `e24_a_purge_that_a_late_save_overtakes_stays_listed_and_is_audited_once`.
