# H46: after a second restore, a marker can pass a side of a conflict

**Open.**

**Seen.** `crowded` 202000110. After one restore a frame was sent again and became a side. After the next, it waited for a
colleague, and its marker went ahead. Nothing was lost.

**Cause.** A save that is overtaken gets a later time. Its marker gets that time too, but only if both are sent in one batch.
Otherwise the next restore takes the frame for the later of the two.

**Test.** `restored_markers::known_bug_h46_*`.

**Left.** No fix has been tried. The marker must name its overtaken saves in `after` even when they have been answered, and across
a restart. It must not name one that a later restore has lost for good, or it would wait for ever.
