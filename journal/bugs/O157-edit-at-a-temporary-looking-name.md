# O157: an edit of `sedan.obj` did not follow a rename

**Found by** an independent test of saves.

**Showed.** The renamed file kept its old content, and the edit became a new file at the old name, untold.

**Cause.** Every save at a name that matches `temporary-names` stayed at that name.

**Fix.** The hub tells the sender of a save that was made over a file, and that stays at its name as a new one because a colleague had moved that file.

**Test.** `o157_an_edit_that_does_not_follow_a_rename_is_told`.

**Left.** The edit still does not follow: `known_bug_o157_*`. Following if a program here had read the file was tried. A scratch file then replaced the file that a colleague had made from it, so that was undone. Nobody is told if the rename had reached the saver's workstation before the save.

**Since release 2.** If its program had loaded the file, that edit is a conflict at the old name, and no longer a new file there. The test is `o157_an_edit_that_cannot_follow_*`.
If the rename had arrived first, the program finds the name empty and makes a new file, as at any other name.
