# O36: a patch brought a rejected side back, over a colleague's version

**Seen.** Rank 1. One program made an outdated save offline. Another, which had loaded the colleague's version, opened the file
to change a byte, and so got the outdated bytes. The colleague resolved the conflict in their own favour. The patch then
committed, with no conflict and no notice.

**Cause.** The save was based on what its writer knew, which was current. Its other bytes came from the side.

**Fix.** If a first change does not empty the file, and its writer knows the hub's version or a side while the draft grew from
another, the save has no base, and is a conflict.

**Test.** `guard::o36_*`.

**Cost.** In that position a program that writes over every byte in place conflicts too.
