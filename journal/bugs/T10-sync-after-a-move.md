# T10: `sync` succeeded with a save still queued

**Seen.** A colleague moved a folder under PATH, and `sync PATH` did not wait for the save in it.

**Cause.** An operation knew only the folders that it was under when it was queued.

**Fix.** Every wait first files the operations that are under its folder today. `sync` does so again after it has caught up, for
a move that it had not heard of.

**Test.** `truthful::sync_waits_for_a_save_whose_folder_*`.

**Cost.** A wait on anything but the whole drive passes over the queue once or twice.
