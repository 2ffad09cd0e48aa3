# H130: an undone restore from the trash was named as `/`

**Found by** an independent rerun of earlier cases.

**Showed.** After a loss of history the notice did not say which file was back in the trash.

**Cause.** The path was taken from the view, which has no deleted file.

**Fix.** It is taken from the hub's answer.

**Test.** `h130_an_undone_restore_from_the_trash_is_named`.
