# W98: the next recording conflicted after a rename

**Found by** an independent test of the write path.

**Showed.** A recording was renamed while it grew. The next file at its old name became a side, and the old take came back.

**Cause.** The old name's row had the checkpoint's number, which the next checkpoint took over.

**Fix.** From the seventh edition that row also has the checkpoint's operation, wherever it is written.

**Test.** `growing::w98_*`, which failed before.
