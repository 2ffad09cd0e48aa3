# O157: an edit of `sedan.obj` did not follow a rename

**Found by** an independent test of saves.

**Showed.** The renamed file kept its old content, and the edit became a new file at the old name, untold.

**Cause.** Every save at a name that matches `temporary-names` stayed at that name.

**Fix.** It follows if the file is committed and a program here has read it.

**Test.** `o157_an_edit_follows_a_rename_from_a_name_that_only_looks_temporary`.

**Left.** A save at such a name that nobody here has read still stays.
