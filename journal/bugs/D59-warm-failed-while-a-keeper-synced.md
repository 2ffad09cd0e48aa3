# D59: `warm` failed in an office with ample room

**Found by.** An independent tester of the fix for D55, which caused it.

**Seen.** Two of five desks were nearly full of pins. Seven orders of 80 failed, with a block "on no running machine".

**Cause.** A keeper synced its copy before it passed it on. With little room, the order's other blocks evicted it meanwhile.

**Fix.** It passes the block on first, and syncs afterwards. If its copy has gone by then, the next in rank keeps and syncs one.
And an order that then lacks up to an eighth of its blocks fetches those again, twice at most.

**What failed.** Only putting the sync last left 1 failure in 40, since a copy can go before it has been passed on.
With the next in rank too, the tester still saw 2 in 60. With all three, none of 120 failed.

**Test.** `warming::warming_succeeds_though_*`, which was seen to fail.

**Limit.** If such a keeper evicts its synced copy later, the others may still be unsynced for half a minute. See also D60.
