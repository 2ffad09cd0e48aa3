# H59: after a restore, a new file conflicts with one that had passed through its name

**Found by.** The author of the fix for [H50](H50-new-file-passes-a-lost-rename.md), in 4 of 400 seeds of its test.

**Seen.** Bob made `f` and renamed it to `g`, and the hub lost both. Ann makes a new `f`, and is back first. Bob's file becomes a side of hers. Both are told, and no content is lost.

**Cause.** Ann's workstation remembers the file only at `g`, and the hub does not have it at all. So nothing says that `f` must wait.

**What failed.** Making a new file wait while any file in its folder is awaited. That mended both tests, and broke three others, such as `restored::h5_work_on_other_files_*`:
unrelated work waited for a colleague who was away. A fix needs every workstation to keep the names that files have left, and even that misses a folder that it was not following.

**Tests.** `restored_faults::retimed::known_bug_h59_*`, and `restored_in_any_order::known_bug_h59_*`, which is seed 370.
