# E14: the collector deleted an absent laptop's lost saves

**Found by** an independent test of retention and purging.

**Showed.** A week after a hub went back to a backup, the blocks that the laptop would have recovered were gone.

**Cause.** No version had them, so they passed for orphans.

**Fix.** Orphans from before a loss of history stay until every workstation has renewed its hold, or been let go.

**Test.** `e14_a_lost_historys_blocks_wait_for_the_laptop_that_can_bring_them_back`.
