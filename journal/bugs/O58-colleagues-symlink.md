# O58: a colleague's symlink could never be replaced by a file without a conflict

**Seen.** Bob replaced `f`, which Ann had once had, by a symlink. Every file that she then saved there conflicted.

**Found by.** An independent tester of real programs.

**Cause.** The link put her behind, and nothing loads a link.

**Fix.** A colleague's link ends the bases of those who hold none of the file's content and have missed nothing else. They replace it unread,
and its author is told. A program that had read the file still conflicts.

**Test.** `scripts::o58_*`.
