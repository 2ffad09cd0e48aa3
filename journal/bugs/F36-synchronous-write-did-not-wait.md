# F36: `--wait-for-hub` did not wait for a synchronous write

**Found by** an independent test of clients.

**Showed.** An `O_SYNC` write returned uncommitted, and was lost with its farm node.

**Cause.** Linux sends no `fsync` for such a write. The mount made the save itself, and left out the wait.

**Fix.** Such a write, and such a `copy_file_range`, wait as an `fsync` does.

**Test.** `waiting_for_hub::f36_*`, which failed before.

**Cost.** With that option, each takes an upload and a round trip to the hub.
