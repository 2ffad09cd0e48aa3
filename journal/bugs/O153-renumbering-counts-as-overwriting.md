# O153: renumbering frames counted as overwriting them

**Found by** an independent test of a working week.

**Showed.** Shifting a sequence by one with `mv` told its author that frames had been replaced. Shifting it back froze them on the wrong pictures.

**Cause.** As [O134](O134-new-file-follows-a-colleagues-move.md). After the wait, too, a rename onto a name where its user had a base was a save.

**Fix.** A rename to an empty name that differs only in its numbers has no base, and joins no earlier step.

**Test.** `o153_renumbered_frames_take_their_histories_along`.

**Left.** A rename onto any other name that was just emptied is still a save there, as the last step of a slow save must be.
