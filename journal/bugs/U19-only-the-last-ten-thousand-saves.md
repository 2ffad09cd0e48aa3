# U19: after lost history, saves did not all come back, or came back awkwardly

**Found by** an independent test of release 1.

| Showed | Cause | Fix |
|---|---|---|
| Of 10,300 saves, about 10,050 returned | A workstation remembered a number of saves | It remembers 30 days of them, from 10,000 to 2,000,000 (`salvage/remembered.rs`) |
| Renaming a recovered file over its original conflicted | Its user's base there was the lost version | That base goes back to what the lost save was made from (`turn_bases_back`). A colleague's later save still makes a conflict |
| An editor's saves were held for lack of access | A folder that was made again inside another lost one named no project, so the hub took it for a usurped id | It names every folder that is remembered above it (`remake_folder`) |
| Small imported files came back under hidden names | An import's rename is a request, which has no places, so it was remembered with no name | Its target is taken from the change |

The first guess at the third, that a folder was sent before its parent, was wrong: that gives another hold, which is retried at once.

**Tests.** `salvage::u19_*` in the drive's rules. The import has none.

**Cost.** Some hundreds of bytes on the workstation's disk for each save of the last month. After a loss, all are read under the drive's lock, which by our reckoning takes seconds for a million.

**Left.** The rename still conflicts if the lost save was made from a colleague's lost version.

## Too many to list

**Found by** the script of H2. Of 100,001 recovered files, all but the last 10,000 were folded into a notice that said nothing of recovery. Release 1 had forgotten them, and said so.

**Fix.** Past that bound, one notice counts them, names the first, and gives the command that finds them all. `u19_a_months_saves_*` checks it.
