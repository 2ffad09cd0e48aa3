# E19: a disk that was put back past the retention never drained

**Found by** an independent test of a review's leads.

**Showed.** A queued edit that had long since committed waited for blocks that had expired, with a marker behind it. So did a new offline edit.

**Cause.** A save is uploaded before the hub judges it, so a repeat needed its blocks.

**Fix.** When blocks are missing, the workstation asks the hub whether the save was already decided, and drops it if so.

**Test.** `e19_a_save_that_committed_long_ago_is_known_for_a_repeat_without_its_blocks`.

**Left.** A new offline edit of a version that has expired is still accepted, and cannot commit: `known_bug_e19_*`. Offline, such a disk is the same as that of a laptop which was only switched off, whose edits must be accepted.
