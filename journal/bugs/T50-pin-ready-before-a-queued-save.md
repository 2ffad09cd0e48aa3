# T50: a pin was called ready without a save that had just been queued

**Found by.** The author of the fix for T48.

**Seen.** A clip was cut from an unpinned reel into a pinned folder, over a slow uplink. `status` still said "ready", with the size from before.
Nothing had been fetched of what the clip takes from the reel. The same went for a file that was moved in while offline.

**Cause.** A review started on news from the hub, on `pin`, and at a restart. A change that is only queued is none of these.

**Fix.** The queue notes each file and folder under which a change comes or goes, so one that is taken back counts too. Scopes collect those every 200 ms,
and `status` does before it answers. A review now also runs offline, so it finds a scope that queued changes have renamed or replaced.

**What failed.** At first a review did not collect the changes from before it began, so a scope was not ready just after `reserve` had returned.

**Test.** `warming::a_pin_covers_a_save_*`, which was the expected failure, and `warming::offline_a_pin_follows_*`.

**Cost.** A save in a pinned folder starts a review when it is queued, as well as when it commits.
