# W108: a mapped edit larger than the disk was refused though room was coming

**Found by** `full_machine::window::w87_a_mapped_edit_that_is_larger_*`, which failed 5 runs of 120 on a busy machine.

**Showed.** Its stores were refused, and it was kept as unfinished, with a notice.

**Cause.** Writers wait only while there is something to free. That left out writes that were admitted and not yet made, and a part that had left its draft and still had its disk. Every waiting write then went ahead at once.

**Fix.** Both count.

**Test.** That test, unchanged, then passed 120 runs of 120.
