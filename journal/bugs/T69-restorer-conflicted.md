# T69: overwriting a restored file conflicted for its restorer

**Found by** an independent test of the console.

**Showed.** After `restore` of a deleted folder that had not been listed since.

**Cause.** The user's base moved to the restored version only if the view had the file.

**Fix.** Its place is taken from the hub's answer.

**Test.** `t69_*` in `studio/truthful/restoring.rs`.

**Left.** A restore in the console, or on another workstation, is a new version. Overwriting it unread conflicts, though it has the bytes that were read (`known_bug_t69_*`).
