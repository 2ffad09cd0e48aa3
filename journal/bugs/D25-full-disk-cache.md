# D25: on a full disk the cache kept its space, and status gave no reason

**Seen.** With the disk filled by another program, every save failed, and `status` said nothing.

**Cause.** Both went by the journal's own room, which a spool's ENOSPC does not touch.

**Fix.** Both go by the disk's free space. Under 1 GiB the cache is asked each second to give way, and under 4 MiB `status` says
that the disk is full.

**Test.** `queue_faults::the_cache_gives_way_*` and `status_says_when_another_program_*`.

**Cost.** A save in the first second can still be refused. A spent quota does not show in the free space.
