# O137: a stale save won after a link was re-pointed twice

**Found by** an independent test of saves.

**Showed.** An editor had `latest/comp.nk` open. A colleague pointed `latest` at `v2`, and then at `v3`. The save replaced `v3/comp.nk` with no conflict.

**Cause.** Bases wait as leads at a target whose folder was never listed. The next re-pointing passed on that target's records, and not its leads.

**Fix.** Leads go on wherever records do, also from a folder part of the way to the old target. Every folder that has had the old path passes its bases on, and not only the last.

**Test.** `o137_a_base_follows_a_link_however_often_it_is_repointed`, and `o137_a_base_follows_its_path_through_any_mix_of_swaps_and_links`.
