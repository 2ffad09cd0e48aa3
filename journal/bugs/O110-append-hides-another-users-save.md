# O110: after an append, an outdated folder silently replaces another user's save (open)

**Seen.** Ann and Bob were Unix users of one workstation. Her tool had read `d/f`. He saved it, she appended to it, and the tool ran `rm -rf d; mv m d` with its outdated copy.
There was no conflict and no notice. It is older than the fixes for O88 and O99.

**Found by.** An independent tester of O99's fix.

**Cause.** By reading: the hub takes both users for one author, and the workstation asks only who saved the file last. Her append makes that her.

**Test.** `swept::known_bug_o110_*`.

**Left.** Found as the round ended, and not tried. Without the append, there is a conflict or a notice.
