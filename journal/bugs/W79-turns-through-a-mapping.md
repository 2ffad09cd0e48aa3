# W79: programs that take turns at a file only through a mapping conflict (open)

**How it showed.** Four programs on one workstation each locked, mapped and raised a counter 15 times. The file conflicted at about the fourth turn, and then refused them. 87b3e4c counted to 60. Both contents are kept.

**Found by.** An independent tester's note, which the fixer of the writers' bugs reproduced.

**Cause.** A page that is fetched for a writable mapping is only a peek, and comes back as a whole page written. So a program that knew an older version seems to replace a newer one unread.

**Tried.** The fetch counted as a load while the file was locked exclusively. The turns then all committed. But a program that had read the old version, and then locked, mapped and stored its own copy, replaced
a colleague's save with no conflict and no notice. Today that is a conflict, so the change was not kept.

**Why it is left.** Linux fetches the page for a store just as for a look, so those two make the same requests. Reading the file with `read` in each turn gives the base, and the four programs then count to 60.

**Test.** `writers::late_saves::known_bug_w79_*`.
