# W70: a marker, a lock's release and `rushes sync` went ahead of a save that only a release makes

**How it showed.** A program opened, mapped, closed, filled and unmapped a frame, and then made `DONE`. A colleague saw `DONE` and no frame, 6 to 9 times in 10. The next holder
of a lock read the old content, and `sync` succeeded too soon. So it was with a job that outlived its script's descriptor. 87b3e4c does it too.

**Found by.** An independent tester of real clients.

**Cause.** Such a file is saved at its release, which Linux sends without waiting. Only lookups, opens and renames of that file waited for it.

**Fix.** Each call that promises to follow earlier saves first waits for those that are under way near it (`drive/src/calls/late_saves.rs`): making a marker, ending an exclusive lock,
removing or renaming a lock or a folder, and the commands. The program waits, and not its operation, so that a crash cannot leave the marker without the frame.

**Test.** `writers::late_saves::w70_*`, all of which failed before. The tester's script covers `sync`.

**Limit.** As for readers, a release is expected for 25 ms after a `close`, or half a second after the last store arrived.

**Cost.** Such a call waits for that save's snapshot. If no release comes, it loses those 25 ms, or that half second.
An exit that ends an `fcntl` lock can so wait for its own files, for up to two seconds in [W65](W65-kill-after-the-main-thread-left.md)'s case.

**Mended.** The locked file itself was at first left out of the wait, as the same tester showed with `flock f tool`.

## Release 2: no timer once the mapping has gone

**Showed.** An independent test had a fork write the pages back a second before `munmap`. On a busy core, `DONE` then overtook the release in one round of ten.

**Fix.** If a draft nearby has unsaved stores, the call looks in `/proc`. If the mapping has gone, it waits for the release. A command does so when it asks the mount for its socket.

**Test.** `writers::late_saves::w70_it_does_so_however_long_ago_*`, which holds the release back with a descriptor in a socket.

**Cost.** A look at `/proc`, only beside such a draft. If a process that the mount cannot find has the file, the call waits five seconds in vain.
