# T92: `restore --snapshot` reported paths that did not exist

**Found by** an independent test of the operator's tools.

**Showed.** A file had the deleted folder's name. The folder came back under a spare name, and the report gave the old one.

**Cause.** The restore kept the snapshot's path.

**Fix.** It asks where the folder came back, and reports that.

**Test.** `t92_*` in the studio.
