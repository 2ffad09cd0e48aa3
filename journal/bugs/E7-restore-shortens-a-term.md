# E7: restoring an older version destroyed the newest

**Found by** an independent test of retention and purging.

**Showed.** A deleted version that the trash kept for ever expired in the round after its file was restored.

**Cause.** A version's term went by its file's present state.

**Fix.** A version that a deletion ended has the longest of the terms that apply, whatever has happened since.

**Test.** `e7_a_restore_leaves_the_deleted_version_the_term_of_the_trash`.
