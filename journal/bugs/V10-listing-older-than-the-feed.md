# V10: a listing older than a reset of the feed gave EIO (partly fixed)

**Seen.** By reading only: a folder that was being listed when the feed began again gave EIO for a second.

**Cause.** The outdated listing counted as a failure, and a failed folder is not asked for again for a second.

**Fix.** It is asked for again at once, up to three times.

**Tests.** `v10_*` in `crates/drive/tests/rules/own_view.rs`.

**Left.** Once, just after a restore of the hub, a renderer's `stat` of its own placeholder gave ENOENT. That has
not been reproduced or traced.

**Cost.** None.
