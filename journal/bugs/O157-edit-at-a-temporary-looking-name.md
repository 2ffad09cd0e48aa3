# O157: an edit of `sedan.obj` did not follow a rename

**Found by** an independent test of saves.

**Showed.** The renamed file kept its old content, and the edit became a new file at the old name, untold.

**Cause.** Every save at a name that matches `temporary-names` stayed at that name.

**Open.** Following the rename if a program here had read the file was tried. A scratch file then replaced the file that a colleague had made from it, so that was undone.

**Test.** `known_bug_o157_*`.
