# W80: a program that renames each name as it lists a folder can meet the new names for ever (open)

**How it showed.** A loop over `os.scandir` gave each of 20 files a name that sorts later. It was stopped after 1,500 renames. On a local disk it ended after 20. 87b3e4c does it too.

**Found by.** An independent tester's note, which the fixer of the writers' bugs reproduced.

**Cause.** A listing goes on after the last name that it gave, in the order of names, so it meets each new one.

**Why it is left.** It was found too late to change safely, and nothing was tried. A fix exists: leave out names that were made after the listing began. POSIX lets a listing show them or not, and no
content is lost, but a file can be renamed many times. Programs that list first, as a shell's `*` and `os.listdir` do, are not affected.

**Test.** `mounting::known_bug_w80_*`.
