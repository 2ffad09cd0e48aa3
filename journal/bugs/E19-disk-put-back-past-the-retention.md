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

## An image within its week

**Found by** an independent test of release 1. An image was put back on the day of its making, and an offline append to a previewed take was accepted. Ten days later its base had been collected.

| Option | Verdict |
|---|---|
| Offline, edit only files that are wholly cached | It refuses an artist's edit on every trip, for the sake of a rare fault |
| Have the workstation report an earlier time | Purges go by the same time, so each would wait a week |
| Let expiry count each hold from a week before its last renewal | Chosen. An anchor holds for a week, so the disk's later self cannot have renewed after that |

**Fix.** `earliest_image` in `ledger/src/tenure.rs`, from the ninth edition. A purge does not wait that week. Instead, after each start a copy by reference needs the hub to have been heard once, or all of the bytes (`holds/gate.rs`).
That also ends E4's copy from a project that 990f25c7 had purged.

A backup, or a rename over another file, also refers to blocks, and passed no gate. Its queue never drained. It has no bytes of its own, so it is now set aside once nobody has the blocks, and its author is told (`must_not_wait`).

The first version also held a dropped snapshot's versions for that week, which an existing test caught. An image can only copy those, and that is refused.

**Test.** `keeping::pending::e19_*` in the ledger.

**Cost.** An absent workstation also holds what was replaced in its last week online. For a running one that adds at most the four hours between renewals, as every retention keeps a week.
After a start with no hub, `cp` of a file that is not all there gives EIO.

**Left.** A running virtual machine that is put back with its memory has had no start, so its copy from a project that was purged meanwhile is not refused. Nothing keeps a wholly cached base in the cache until its edit commits.

## A copy after a start

Refusing that `cp` weakened the promise that an offline desk goes on after a start. It is now refused only after a boot, and to another project. [The decision](../images-and-purges.md) shows why that much must stay, and why a virtual machine has no fix.

**Tests.** `purging::moved::e19_*`, and `e19_an_image_*` beside the anchor.
