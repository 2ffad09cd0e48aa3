# F7: an open read a file that had been renamed away

**Found by** an independent check of clients' histories.

**Showed.** With `--wait-for-hub all`, after the name had been made again.

**Cause.** Linux walked the path by cached names before the mount caught up.

**Fix.** No name is cached, and each lookup catches up first. This also mends W85.

**Test.** `f7_w85_no_path_leads_through_a_name_that_has_been_replaced`.

**Cost.** With `all`, a round trip to the hub for each part of a path.
