# H14: after a restore a reader went back a version

**Showed as** version 1 after version 2, until the author returned.

**Cause.** The mirror took whatever the restored hub listed.

**Fix.** Entries carry a stamp of their last change. After lost history the mirror keeps an entry that the hub lacks or has older, and hides one that it had seen leave
(`drive/src/recovery/awaiting.rs`). It asks the hub until the change is back, its author is revoked, or `rushes admin give-up` is run. It names the files that it waits for, and
those that then go back. Reads go on working, as the store has the blocks.

**Tests.** `restored::h14_*`, `restored_in_any_order`. Two tests in `resending` relied on reading the old version, and now give up first.

**Found afterwards,** by one simulator seed in a thousand, and tested in `own_view::restored`:
- A folder whose deletion was sent again and refused stayed hidden, with a colleague's new work in it. What outlasts a refused repeat now gets a new stamp.
- A deletion that was not believed was never asked for again if an older listing was on its way. Another listing now follows that one.
- After a restart, a file that had come back and gone showed until the next question to the hub. A folder's first contradiction now asks at once.
- A lost file in an unfinished listing was taken for deleted, and hidden after a second restore.

**Left.** A folder that was pushed out of the view (`max-view-entries`) has nothing to compare with. A deletion is hidden for twice `resend-wait-seconds`, since its author is unknown, and only the last 65,536 are.
A version that was made and deleted in one batch, and so never seen, can show until its deletion is back.
A save on a version that never returns becomes a conflict, beside the older version.

**Costs.** A row for each deletion seen, and a question to the hub each minute while something is missing.

`restored_faults::known_bug_h14_*` show the folder that left the view, and the deletion that is undone.

A deletion that returned while the feed lagged was not noted again, so a second restore showed the file. `b2_the_hub_is_restored_again_*` found that, and it is fixed.
