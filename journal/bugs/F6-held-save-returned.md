# F6: a held save returned as if committed

**Found by** an independent check of clients' histories.

**Showed.** A colleague reserved the folder of an open frame. Its `fsync` and `close` succeeded under `--wait-for-hub`.

**Cause.** The wait asked only whether a verdict could still come.

**Fix.** It asks what became of the operation. One that is held, refused or set aside gives EIO.

**Test.** `f6_a_save_that_is_held_fails_and_stays_queued`.
