# W79: programs that take turns at a file only through a mapping conflict (open)

**How it showed.** Four programs on one workstation each locked, mapped and raised a counter 15 times. The file conflicted at about the fourth turn, and then refused them. 87b3e4c counted to 60. Both contents are kept.

**Found by.** An independent tester's note, which the fixer of the writers' bugs reproduced.

**Cause**, by reading. A page that is fetched for a writable mapping is only a peek, and comes back as a whole page written. So a program that knew an older version seems to replace a newer one unread.

**Why it is left.** Nothing was tried in code. Linux fetches the page for a store just as for a look, so a true update makes the same requests as an outdated program that stores its old copy.
Counting the fetch as a load would let that one replace a colleague's work. Reading the file with `read` in each turn gives the base.

**Test.** `writers::late_saves::known_bug_w79_*`.
