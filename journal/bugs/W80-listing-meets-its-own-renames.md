# W80: a program that renames each name as it lists a folder can meet the new names for ever

**How it showed.** A loop over `os.scandir` gave each of 20 files a name that sorts later. It was stopped after 1,500 renames. On a local disk it ended after 20. 87b3e4c does it too.

**Found by.** An independent tester's note, which the fixer of the writers' bugs reproduced.

**Cause.** A listing goes on after the last name that it gave, in the order of names, so it meets each new one.

**Fix.** While a listing is under way, the mount notes for each name that is changed here whether it showed anything before. Those that did not are left out, until a rewind. Leaving out every name that was *made*
would be simpler, but a file that an editor saved meanwhile would then be missing from a backup. The note goes by folded name, or a refused `Z` would hide `z`.

**Cost.** One look at the view for each change in a folder that is being listed.

**Tests.** `mounting::w80_*`.
