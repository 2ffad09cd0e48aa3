# T49: a pin or warm order misses two kinds of rename (open)

**Found by.** An independent tester of the fix for T37, and the author of the fix for T47.

**Seen.** `status` says "ready, 0 B" at the old name, and the file gives EIO offline at the new one, after either of these.

- A pinned file is renamed over another.
- A pinned folder is deleted and made again, and the new one is renamed.

**Cause.** In both, the scope's own file is in the trash, so the scope waits at its name. A rename over a file is a save there and a deletion of the source.

**Tried.** T37 moved a pin to the new folder, which followed the second kind. That lost a restored folder (T47), and was undone.
Nothing was tried for the first kind. The scope would have to learn which file its own was renamed over, also after time away, as a reservation does at the hub.

**Test.** `warming::known_bug_t49_*`.
