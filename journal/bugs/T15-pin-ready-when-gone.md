# T15: a pin said "ready" when its blocks were torn or gone

**Seen.** After a power cut, or with the cache's blocks deleted, `pin` and `status` said ready, and the file failed offline.

**Cause.** Pinned blocks were never synced, presence went by a list in memory, and a lost copy started no review.

**Fix.** A review reads, verifies and syncs each block that it has not yet secured, and `pin` and a restart take nothing on
trust. A copy that the cache finds bad starts a review at once, and the files are looked for every few seconds
(`workstation/src/scopes/watching.rs`). The cache makes its folders again if they go.

**Test.** `stores::false_comfort::a_pin_that_is_ready_survives_a_power_cut` and `a_pin_whose_blocks_are_deleted_*`.

**Cost.** All that is pinned is read once at each start, and is not called ready until then. It can be used meanwhile.
Deleted files are noticed after 3 s, or up to two minutes for a huge pin.

**Later.** Each review put off the next check, so a folder that changed every second had none, and its pin or warm order
stayed ready. The time now outlasts reviews. Test: `a_pinned_folder_that_never_stops_changing_is_checked_too`.
