# O88: copying a file back from a folder that had been renamed away conflicted

**Seen.** A lone user ran `mv cut cut_v1; mkdir cut; echo v2 > cut/f; cp cut_v1/f cut/f`, and `cut/f` was frozen. So it was with rsync and `sort -o`.

**Found by.** An independent tester of real programs.

**Cause.** Bases in a former folder counted for its old path, even those that were made after it had left.

**Fix.** O68's rule holds for whoever fills the name. What is known at the path passes to the new folder then, and later reads of the old one do not count.
This replaced O55's case.

**Test.** `swept::o88_*`.
