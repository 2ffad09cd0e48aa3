# D44: setting room aside filled a nearly full disk

**Found by.** A reading of `journal/pages.rs`. The spool's case was found in looking for others.

**Seen.** While the journal was folded, other writes got ENOSPC with megabytes free. On ext4 with 4 MiB free, a save of 1 MiB took all four until it was sent.

**Cause.** A fold set aside four times its bytes, and a stream 4 MiB. On ext4 a `fallocate` that fails keeps what it could get. The journal gave that back
a moment later, and the spool never did.

**Fix.** Both ask what is free first, and take a guess only if as much again is left. A fold then goes in smaller parts, and a stream is written without a lead.

**Test.** `a_guess_at_growth_*` in `pages.rs`, and `full_machine::a_file_that_is_streamed_*`. Both were seen to fail.

**What failed.** The first fix left room beside small changes too. A disk then counted as full sooner, and `s8_small_saves_*` fitted too few.

**Cost.** More folds go in parts on a nearly full disk.

**Limit.** A user's quota does not show in what is free, so under one the old behaviour remains.
