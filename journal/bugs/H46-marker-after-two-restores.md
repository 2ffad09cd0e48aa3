# H46: after a second restore, a marker passed a side of a conflict

**Found by.** The simulator, `crowded` 202000110.

**Seen.** After one restore a frame was sent again and became a side. After the next, it waited for a
colleague, and its marker went ahead. Nothing was lost.

**Cause.** A save that is overtaken gets a later time. Its marker gets that time too, but only if both are sent in one batch.
Otherwise the next restore took the frame for the later of the two.

**Fix.** A workstation keeps the time that each change first had, and orders markers by that.

**Rejected.** Naming answered saves in the marker's `after`. One that a later restore had lost for good would hold it for ever.

**Test.** `restored_markers::h46_*`, which was seen to fail.

**Cost.** A marker that had passed a held save, and was then sent again, waits for it at a second restore.
