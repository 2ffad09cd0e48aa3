# E19: a disk that was put back past the retention never drained

**Found by** an independent test of a review's leads.

**Showed.** A queued edit that had long since committed waited for blocks that had expired, with a marker behind it. So did a new offline edit.

**Cause.** A save is uploaded before the hub judges it, so a repeat needed its blocks.

**Fix.** When blocks are missing, the workstation asks the hub whether the save was already decided, and drops it if so.

**Test.** `e19_a_save_that_committed_long_ago_is_known_for_a_repeat_without_its_blocks`.

**Later.** A new offline edit of an expired version was still accepted. The data folder now has an `anchor`, a file that names its own inode and birth, and is made anew at each renewal of the hold. A folder whose anchor does not fit was put back or copied. Until it has caught up with the hub, an edit or a copy needs all of the file's bytes: `e19_a_data_folder_*`.

**Cost.** That also applies to a data folder that was only moved to another disk, or whose studio has no retention: offline, neither can be known.

**A week offline.** An image of the whole disk keeps its anchor, and a backup from before the upgrade has none. Offline, such a disk is the same as that of a laptop which was only switched off.
So the anchor's modification time now says when the view was last refreshed, and it holds for a week, which is the shortest retention. A missing anchor does not hold. The format is unchanged, so an anchor of 990f25c7 is dated too.
Renewals alone could not keep it fresh: an idle studio sends none, and their timer stops while a laptop sleeps. A task of its own refreshes it after eight hours by the wall clock. Tests: `e19_so_does_*`.

**Cost.** On a longer trip, only pinned or cached files can be edited in place. The week can be eight hours short.

**Left.** A disk that is put back, and edited on within its anchor's week, can stay offline until that version has expired. The hub has moved the hold on, for the disk's later self.
A draft that was open, or a save that was queued and never sent, when the backup was made is not checked.
