# E45: `admin verify` passed a snapshot whose blocks were gone

**Found by** an independent test of the operator's tools.

**Showed.** It said "0 damaged" of a snapshot's lost version, whose file had been moved to a project that was then purged. A verify of one project also left out what had been moved from it.

**Cause.** It reached versions only through their files.

**Fix.** It also walks the snapshots of its path, and checks each version whose file is no longer there.

**Test.** `purging::verifying::e45_*`, which failed before.

**Cost.** One question to the hub for each file of each snapshot.
