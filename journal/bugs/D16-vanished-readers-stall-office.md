# D16: readers that vanished stalled their office for a minute

**Seen.** Three readers lost their cables, and the fourth stopped until TCP gave up on them.

**Cause.** Their queued pulls kept the office's 192 places at the store. So did pulls of blocks that had not been archived
yet.

**Fix.** A pull gives up its place and its block when its machine has been silent for a second, and takes them again when it
is heard (`store/src/attendance.rs`). A pull that waits for another office takes no place.

**Test.** `health::a_reader_that_vanishes_*` and `faults::pulls_of_blocks_that_are_not_in_yet_*` in the store's tests.

**Cost.** A machine that pauses for over a second has its queued blocks read from the bucket again.
