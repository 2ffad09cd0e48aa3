# F4: a rename that waits for the hub holds up listings of its folder

**Found by** an independent check of clients' histories.

**Showed.** With `--wait-for-hub saves` and the hub away, one save by rename stalled `ls` in its folder for 30 seconds.

**Cause.** Linux holds the folder's lock until the mount answers, and the mount may not answer before the commit.

**Fix.** In part. During an outage a temporary file's `close` does the waiting, which holds no folder.

**Test.** `waiting_for_hub::f4_*`, which failed before.

**Left.** Any other `rename`, `mkdir` or `symlink` still holds its folder while it waits, and so does the rename of a file that is still uploading (`known_bug_f4_*`). Only an answer before the commit would end that.
