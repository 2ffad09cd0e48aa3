# T1: `resolve --keep FILE` wrote through a symlink

**Seen.** The merged bytes overwrote a link's target, even outside the drive. With no current version, or an unreadable FILE,
the conflict ended and the copy failed.

**Cause.** The conflict was ended as `current`, and FILE was then copied with an ordinary open.

**Fix.** FILE is copied beside the name first. The conflict ends on a content that is an ordinary file's, and the copy is
renamed over that. A conflict between symlinks alone is refused. Afterwards the command checks that no conflict is open.

**Test.** `truthful::a_merged_file_replaces_a_symlink_*` and `a_conflict_stays_open_*`.

**Cost.** If the current version is no ordinary file, a side is current for a moment.

**A save as the conflict ends.** The command asked for the file's version after the resolve, and took whatever it found for the
resolved one. A colleague's save in those two round trips was replaced by FILE, and nobody was told. Any save or restore later
than the version that was in conflict now stops the copy: `truthful::a_merged_file_does_not_bury_*`.
