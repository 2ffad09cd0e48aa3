# A40: a snapshot that followed its folder showed files that had stayed in a closed project

**Found by** an independent test of the operator's tools.

**Showed.** Files were taken out of a folder, which was then handed over to another project. Its viewers read them in the folder's snapshot. It came with the fix of E6.

**Cause.** Only the snapshot's present project was asked about.

**Fix.** Each entry also needs access to the project where the snapshot was taken, or to the one where its file is now.

**Test.** `snapshots::a40_*`, which failed before.

**Left.** Those viewers do see the snapshot's versions of files that went with the folder, as they do in history.
