# U30: a late save went into a replaced folder, untold

**Found by** a check of the promises.

**Showed.** After a colleague's `mv cut old; mv new cut`, a late `cut/notes` went to `old/notes` with no word.

**Cause.** The hub looked at the folder that had taken the path only for a file of the save's name.

**Fix.** The sender is told, once for each piece of work.

**Test.** `u30_saves_that_go_to_a_replaced_folder_are_told_once`.
