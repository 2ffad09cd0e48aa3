# E19: a disk that was put back past the retention never drained

**Found by** an independent test of a review's leads.

**Showed.** A queued edit that had long since committed waited for blocks that had expired, with a marker behind it. So did a new offline edit.

**Cause.** A save is uploaded before the hub judges it, so a repeat needed its blocks.

**Fix.** When blocks are missing, the workstation asks the hub whether the save was already decided, and drops it if so.

**Test.** `e19_a_save_that_committed_long_ago_is_known_for_a_repeat_without_its_blocks`.

**Later.** A new offline edit of an expired version was still accepted. The data folder now has an `anchor`, a file that names its own inode and birth, and is made anew at each renewal of the hold. A folder whose anchor does not fit was put back or copied. Until it has caught up with the hub, an edit or a copy needs all of the file's bytes: `e19_a_data_folder_*`.

**Cost.** That also applies to a data folder that was only moved to another disk, or whose studio has no retention: offline, neither can be known.

**Left.** An image or snapshot of the whole disk keeps its anchor, and a backup from before the upgrade has none: `known_bug_e19_*`. Offline, such a disk is the same as that of a laptop which was only switched off, whose edits must be accepted. A draft that was open, or a save that was queued and never sent, when the backup was made is not checked.
