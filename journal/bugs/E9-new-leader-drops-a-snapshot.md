# E9: a new leader dropped a confirmed snapshot

**Found by** an independent test of the hub.

**Showed.** The leader died during `rushes snapshot`. The command succeeded, and the snapshot was gone seconds later.

**Cause.** Chores are chosen from the view that the bucket has, which lags the log. A new leader saw the snapshot half filled, and its `Drop` applied in any state.

**Fix.** The leader proposes `Abandon`, which names the state that it saw and is stale in any other.

**Test.** `e9_a_leader_that_saw_a_snapshot_half_filled_cannot_drop_it_once_it_is_ready`.
