# E22: a copy of an expired version succeeded, and never committed

**Found by** an independent test of retention and purging.

**Showed.** `cp` from a path that `history` had given days before, or inside a dropped snapshot, left its target unreadable and the queue stuck.

**Cause.** Those paths outlasted their holds.

**Fix.** Opening a path from history holds its version again and asks the hub, and gives ENOENT if it has expired. A copy from it refers to blocks only once that hold has committed. A dropped snapshot is forgotten before the span moves past it.

**Test.** `e22_the_paths_of_expired_versions_open_no_more_and_those_of_kept_ones_do`.

**Cost.** Such an open takes a round trip to the hub, and such a copy a commit.
