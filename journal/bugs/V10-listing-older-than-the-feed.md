# V10: after the feed began again, a listing gave EIO, and a placeholder ENOENT

**Seen.** By reading only: a folder that was being listed when the feed began again gave EIO for a second. And once, just after a restore of the
hub, a renderer's `stat` of its own placeholder gave ENOENT.

**Cause.** The outdated listing counted as a failure, and a failed folder is not asked for again for a second.

For the second, a test tried every order of two renderers' `mkdir`, placeholder and frame around a backup and a restore. If the hub had lost a
folder, and a colleague made it first this time, the resent one merged. The drive followed only merges of queued folders, so the node that the
kernel held led nowhere. That gives the same error, but the first record is too thin to prove that it was the same fault.

**Fix.** The listing is asked for again at once, up to three times. A resent folder that merges keeps its node and its bases.

**Tests.** `v10_*` in `own_view.rs` and `own_view/restored.rs`, in `crates/drive/tests/rules`.

**Cost.** None. On a workstation that only visited such a folder, a program that stands in it must enter it again.
