# D59: `warm` failed in an office with ample room

**Found by.** An independent tester of the fix for D55, which caused it.

**Seen.** Two of five desks were nearly full of pins. Seven orders of 80 failed, with a block "on no running machine".

**Cause.** A keeper synced its copy before it passed it on. With little room, the order's other blocks evicted it meanwhile.

**Fix.** It passes the block on first, and syncs afterwards. If its copy has gone by then, the next in rank keeps and syncs one. None of 80 orders then failed.

**What failed.** Only putting the sync last left 1 failure in 40, since a copy can go before it has been passed on.

**Test.** `warming::warming_succeeds_though_*`, which was seen to fail.

**Limit.** If such a keeper evicts its synced copy later, the others may still be unsynced for half a minute. See also D60.
