# Z41, Z48, Z49, Y42: `rushes restore` marked too soon, and took too much

**Found by** a tester, and Y42 by an independent test of release 1.

| Id | Showed | Cause | Fix |
|---|---|---|---|
| Z41 | `DONE` came back before most of its 1,500 frames | Requests went in the order of names | Markers go first and come back last, the deepest first. One is left out, and named, if anything below its folder failed |
| Z48 | `--at` a time during a recording sent it to the trash | Each checkpoint takes the last one's row, and so its date | The hub keeps the first checkpoint's time, and a plan counts the finished recording from then |
| Z49 | A refused `--version -N` had already trashed the present file | An expired version still has content, and the name was emptied first | It is refused before any change |
| Y42 | After `mv edit edit_old`, a snapshot's restore made new files, and trashed their histories | It compared only names | What has been renamed within its folder is renamed back, if its name is free |

**Test.** `snapshots::z41_z48_y42_*`. Z49 has none.

**Cost.** One more row for each recording, and one more listing for each folder that has a marker.

**Left.** A restore knows markers only by their names, and not an empty file. The console goes by the default names, and brings a marker back though a frame has failed.
A recording comes back whole, and not as far as it had grown. A file that was moved to another folder still comes back without its history.
Y42's needless conflict, after a colleague renames a file twice to correct its case, was not traced.

## The rest of Y42

**The conflict.** The hub takes a refill for a rival of a file that a colleague has moved away and back, and a correction of case looks like that. A restore names the very version that it found, so that rule now leaves it alone.

**A file in another folder.** The restore trashed it there, and made a new file at its name.

| Option | Verdict |
|---|---|
| Move each file back first | Its folder may not exist yet, and two folders' steps would race for one file |
| Restore it where it was deleted, and then move it | That brings back the folders above it, which must go again |
| **Fill such names last, and have the hub take the file from the trash** | Chosen. It also serves a folder that was deleted and made again |

The hub does so only for the trash of the snapshot's own folder. A file that has left that folder keeps its history where it is.

**Tests.** `keeping::usage::y42_t72_*` in the ledger, `console::restoring::t72_*`, and `snapshots::z49_*`.

The console now also leaves a marker in the trash if anything that it vouches for stays there. That has no test.
