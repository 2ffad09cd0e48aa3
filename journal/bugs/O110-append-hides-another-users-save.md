# O110: after an append, an outdated folder silently replaces another user's save

**Seen.** Ann and Bob were Unix users of one workstation. Her tool had read `d/f`. He saved it, she appended to it, and the tool ran `rm -rf d; mv m d` with its outdated copy.
There was no conflict and no notice. It is older than the fixes for O88 and O99.

**Found by.** An independent tester of O99's fix.

**Cause.** The hub takes both users for one author, and the workstation asked only who saved the file last. Her append made that her.

**Fix.** Whoever is behind remembers having missed another user's save, until they load the file. The folder's file is then a conflict, and the deletion is announced.

**Test.** `swept::o110_*`, which was seen to fail.

**Cost.** One more flag in a row.
