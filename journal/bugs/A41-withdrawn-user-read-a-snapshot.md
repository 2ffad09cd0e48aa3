# A41: a program in a snapshot's folder went on opening files after access had ended

**Found by** an independent test of the operator's tools.

**Showed.** Thirty seconds after `grant none`, it opened and fetched a clip that it had never read.

**Cause.** Listings inside a snapshot were kept for good.

**Fix.** News of rights or snapshots has them asked for again.

**Test.** `snapshots::a41_*`, which failed before.

**Cost.** A round trip for each such folder that is used again.
