# E13: a restored hub carried out a purge that had been called off

**Found by** an independent test of retention and purging.

**Showed.** After `hub restore --backup`, to a backup made during a round, a round ran at once and destroyed a project that had since been restored.

**Cause.** The rest after a restore did not apply to a round that was running or asked for. And nothing doubted a waiting purge, which the next round would have carried out in any case.

**Fix.** Recovery ends the round, forgets that one was asked for, and suspends every purge that has not begun. `admin status` and the audit show those.

**Test.** `e13_a_restored_hub_ends_its_round_and_purges_only_what_is_ordered_again`.

**Cost.** After a restore, waiting purges must be ordered again.
