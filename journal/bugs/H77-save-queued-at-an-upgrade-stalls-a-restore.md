# H77: a save that was queued at the upgrade waited for the file that it replaced

**Found by.** An independent tester, as a regression from the fix for H64.

**Seen.** A save over an existing `f~` was queued under 87b3e4c and sent after the upgrade. A backup from before was then restored.
The save waited the whole of `resend-wait-seconds`, with every workstation present, and then ended right.

**Cause.** A save at a backup's or a temporary name has the same kind of base as one that found its name empty. H64 told them apart by
`attributes_seen`, which that release did not note. So the hub waited for someone to remove the file.

**Fix.** The hub also goes by the save's `new_file`. In both releases that is made from the operation's id only if the name showed a file.

**Test.** `restored_faults::earlier::h77_*`, which was seen to fail.

The tester saw another stall, which is older: [H78](H78-stall-after-an-earlier-releases-restore.md).
