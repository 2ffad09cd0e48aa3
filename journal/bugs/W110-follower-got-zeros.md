# W110: the follower of a preallocated recording got zeros

**Found by** an independent test of clients.

**Showed.** A recorder sized its file first, and called `fsync` as it went. `tail -f` in another office got zeros for all that followed the first `fsync`.

**Cause.** That checkpoint had the whole size. The next write then changed bytes that had been shown, which ends a follower's run.

**Fix.** The checkpoint of an `fsync` ends at the last written byte, and leaves the draft unsaved, so that its `close` saves the whole size.

**Test.** `growing::w110_*`, which failed before.

**Cost.** If the recorder's workstation crashes, the version ends at the last synced byte, without the unfilled room after it.

**Left.** A gap before the last written byte must be saved at an `fsync`, so a follower reads it as the zeros that it then is.

An independent test of the fix found that such a recording, synced and then renamed over another file, did not replace it until its `close`. It does again. A recording that is synced before its first write can have two rows of history.

A follower on a local disk reads those zeros too, and `growing::limit_w110_*` shows both. So it is a limit, and no bug.
