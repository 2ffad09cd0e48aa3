# E5: a copy from the trash committed, and nobody could read it

**Found by** an independent test of retention and purging.

**Showed.** `rushes trash FILE` offered an expired file. If another file had the same blocks, a copy of it was called archived.

**Cause.** An expired entry keeps its root, with a key of zeros. Neither that listing nor the hub looked at the key.

**Fix.** The trash leaves it out, and the hub refuses such a save.

**Test.** `e5_the_trash_offers_no_file_that_has_expired` and `e5_what_is_left_of_an_expired_version_cannot_be_saved`.
