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
- A deletion that returned while the feed lagged was not noted again, so a second restore showed the file (`b2_the_hub_is_restored_again_*`).

**A folder that had left the view** (`max-view-entries`) had nothing to compare with. Its entries now stay on the disk until a backup covers them, and the last 100,000 besides
(`drive/src/recovery/evicted.rs`). After a loss it returns to the view at its next use.

**A deletion** was hidden for only twenty minutes, since its author is unknown. It now stays hidden, and is named, until it is back, an admin gives up, or every workstation has returned without it.

**Tests** of those two: `restored_faults::seen::h14_*`.

Only the last 65,536 deletions were remembered, so a file deleted before a large clean-up came back. Each now stays until a backup covers it, and that many besides (`h14_no_deletion_*`).

**Left.** A save on a version that never returns becomes a conflict, beside the older version.

**Costs.** A row for each deletion seen, also in memory, which grows while backups fail, and a question to the hub each minute while something is missing. Forgetting a folder writes its entries. A deleter that is gone for good needs `admin give-up`, unless it is revoked and all the others have been heard.
