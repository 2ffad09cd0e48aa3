# W63: a real file with a side's name hid that side

**How it showed.** A workstation that had not heard of a conflict made a file with the very name of its side. The folder then showed no side, and `resolve --keep` with that file chose the side instead.

**Found by.** A tester's note, which the fixer of the writers' bugs reproduced.

**Cause.** A side's name is made on each workstation, so the hub does not keep it free, and real files show first.

**Fix.** While a real file has that name, the side shows as `name (conflict, user, time, side).ext`, and `resolve` goes by the name that shows.

**Test.** `conflicts::w63_*` in the drive's rules, which failed before.
