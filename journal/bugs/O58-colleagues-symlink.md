# O58: a colleague's symlink could never be replaced by a file without a conflict

**Seen.** Bob replaced `f`, which Ann had once had, by a symlink. Every file that she then saved there conflicted.

**Found by.** An independent tester of real programs.

**Cause.** The link put her behind, and nothing loads a link.

**Fix.** While the name holds a colleague's link, a program with no base of its own replaces that unread, and its author is told.
A program that had read or saved the file still conflicts.

**What failed.** The first fix ended those bases when the link arrived. An independent tester showed that they were then gone for the colleague's next file too.

**Tests.** `scripts::o58_*`.
