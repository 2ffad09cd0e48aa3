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
