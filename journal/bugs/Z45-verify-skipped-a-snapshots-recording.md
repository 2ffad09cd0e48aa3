# Z45: `admin verify` passed over a snapshot's file that had been growing

**Found by** a tester. The snapshot's file gave EIO, and `admin verify` exited 0.

**Cause.** It left a snapshot's version to the file's history, which hides checkpoints.

**Fix.** It does so only if that history lists the version.

**Test.** `purging::verifying::z45_*`.

**Cost.** One more question to the hub for each file of a snapshot.
