# H54: an unanswered resolve that had deleted its file was not sent again

**Found by.** The simulator, `crowded` 310044249. The trace of 310191295, on rules from before the fix, reads the same.

**Seen.** A resolve chose a deletion, and its workstation crashed before the answer. After a restore the hub had the file, and colleagues hid it for twenty minutes. Then it came back, with a notice.

**Cause.** Such a command returns only if someone saw it take effect ([H30](H30-failed-command-returns.md)). They tell that by its stamp, and a deleted file shows none.

**Fix.** The question names the file and the side. The resolve is wanted if that side is a deletion, and the file was seen to go when it was as the hub now has it.

**Test.** `restored_faults::commands::h54_*`, which was seen to fail.

**Cost.** None.
