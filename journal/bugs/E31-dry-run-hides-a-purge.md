# E31: a dry run hid a purge

**Found by** an independent test of retention and purging.

**Showed.** `collect --dry-run` counted nothing, and the round destroyed a project.

**Cause.** Versions count as due only once their purge has begun, which is as a round opens.

**Fix.** The preview names the purges that are due, and counts their versions.

**Test.** `e31_a_dry_run_and_the_status_show_the_purge_that_the_next_round_carries_out`.
