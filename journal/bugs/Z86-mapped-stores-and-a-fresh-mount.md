# Z86: mapped stores vanish when the launcher mounts afresh

**Found by** an independent tester of W124's fix. Release 1 has it too. **It is open, and no fix has been tried.**

**Showed.** Crash a mount twice. Map a saved file, close its descriptor, and store to a page. Crash the mount again within the minute. The program stores again, unmaps and exits 0. The file is old, and nobody is told.
The tester also saw this once at only a second crash, and not in four more tries.

**Cause.** Only a successor on the same connection takes the pages (`mount/src/volume/lost_stores.rs`). A fresh mount aborts the connection, and says nothing of the writers that were open. A killed launcher, and Linux before 6.9, should do the same.

**Proposed.** Take the pages before the connection is aborted, or at least tell the author of each file that was open to write.
