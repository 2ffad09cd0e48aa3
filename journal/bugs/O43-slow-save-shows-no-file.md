# O43: a slow save shows colleagues no file (partly fixed)

**Seen.** A program renames `f` to `f~`, or unlinks it, and takes over two seconds to begin the new `f`. Until that is saved, colleagues find no
file there. They are promised the old content or the new. Nothing is lost, and the new `f` is judged by its base as usual.

**Cause.** A rename or an unlink waits two seconds to be sent. After that it goes alone.

**Fix.** A program that has read or saved a file, and renames it to a backup's name, is followed by the mount ([O31](O31-killed-between-steps.md)).
That step now waits for as long as the program lives, up to 30 seconds.

**Tests.** `bystanders::o31_o43_o44_*` through mounts. `backups::known_bug_o43_*`, in the drive's rules, has a step that is not followed.

**Why the rest is left.** Until the refill comes, an unlink or an `mv` is, call for call, a real deletion or rename, which must reach colleagues
although its program lives on. So every wait has a save that outlasts it, and a longer one would delay every deletion by as much.

**Cost.** A program that means such a rename, and goes on running, shows it to colleagues after 30 seconds, or at `rushes sync`. Moves of the folders
above it wait too.
