# O99: renaming folders alone made conflicts, and left the earlier content at the path

**Seen.** `mv current v1; mv incoming current`, twice or followed by a roll-back, froze `current/f`. So did a lone tool's second `rm -rf out; mv n out`. O88's fix caused it.

**Found by.** An independent tester of that fix.

**Cause.** The mover fell behind the files that they moved in. And the bases that a folder had inherited counted for the path that it came from.

**Fix.** For its user, moving a folder counts as a peek at its files, as renaming a file does (O70), and deleting a colleague's then tells them. So it does for the mover and its
ancestors, but only at their user's own files: an independent tester had such a program save stale content over a colleague's. The folder is listed first, if the hub can be reached.
An inherited base records its path, and in a former folder it counts only for that.

**What failed.** Knowing the path by its former folder. A folder that is promoted has left two.

**Test.** `swept::o99_*`.

**Cost.** The author of a delivery that is promoted away unread is told, once for the folder.
