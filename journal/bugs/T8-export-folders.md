# T8: `export-queue` mixed up folders

**Seen.** After access was withdrawn, two shots' `comp.nk` were exported as versions of one file, at the top. `status` had the
same paths.

**Cause.** A path left out the folders that the view no longer knew.

**Fix.** Such a path comes from the folder path that a save recorded when it was queued. With none, it starts at `unknown folder
ID`, so two folders never merge.

**Test.** `queue_faults::saves_keep_their_paths_*`, which fails on 87b3e4c. It asks for the same export as the first script, and for the path in
`status`. That script waits for the whole project to vanish, which it no longer does while saves are queued in it.

**Cost.** None.
