# E3: dropping a snapshot destroyed a queued copy from it

**Found by** an independent test of retention and purging.

**Showed.** The copy never committed, and an open file gave EIO.

**Cause.** A span covered only versions that had been current during it.

**Fix.** The hub records when a version last left a snapshot, and spans cover it until then.

**Test.** `e3_a_workstation_holds_a_dropped_snapshots_versions_until_it_renews`.

**Cost.** A row for each such version, and a round more before its blocks go.
