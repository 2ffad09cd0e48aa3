# E2: offline saves in a moved folder were lost

**Found by** an independent test of retention and purging.

**Showed.** A visited folder was moved into an unvisited one. Weeks later the laptop showed its expired versions offline, and saves that built on them never committed.

**Cause.** Before a renewal the workstation refreshed only the listings that a path led to. One that was cut off came back as it had been.

**Fix.** Every stale listing is refreshed first.

**Test.** `e2_a_listing_that_a_move_has_cut_off_is_refreshed_before_its_versions_are_let_go`.
