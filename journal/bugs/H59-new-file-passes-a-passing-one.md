# H59: after a restore, a new file conflicted with one that had passed through its name

**Found by.** The author of the fix for [H50](H50-new-file-passes-a-lost-rename.md), in 4 of 400 seeds of its test.

**Seen.** Bob made `f` and renamed it to `g`, and the hub lost both. Ann makes a new `f`, and is back first. Bob's file became a side of hers. Both were told, and no content was lost.

**Cause.** Ann's workstation remembered the file only at `g`, and the hub did not have it at all. So nothing said that `f` must wait.

**What failed.** Making a new file wait while any file in its folder is awaited. Unrelated work then waited for a colleague who was away.

**Fix.** A workstation remembers the last file that it saw moved from each name. New work there waits until the hub has that move again, whichever folder the file went to.

**Tests.** `restored_faults::retimed::h59_*` and `restored_in_any_order::h59_*`. Three of the four were seen to fail; the other checks that nothing waits needlessly. All 400 seeds pass.

**Limit.** If Ann's workstation never saw the file at `f`, her save was not built on its leaving. It is a conflict, like any new work that meets a lost change of which it knew nothing.

**Cost.** One row for each rename that a workstation sees, until a backup covers it, and the last 10,000 besides.
