# T62: commands waited for ever with the bucket away

**Found by** an independent check of clients' histories.

**Showed.** `restore`, `resolve`, `release` and `snapshot`, with a save queued under their path.

**Cause.** Their wait for that save ended only if the hub went out of reach.

**Fix.** It also ends once nothing could be committed for 30 s.

**Test.** `t62_a_command_behind_a_queued_save_gives_up_with_the_bucket_away`.
