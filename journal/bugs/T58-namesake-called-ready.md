# T58: a cut was ready with a namesake of its media

**Found by.** An independent tester.

**Showed.** `/Volumes/X/day2/A001.wav` names no project that its user sees, and `film/A001.wav` was pinned for it.

**Cause.** Any number of a path's first names could be dropped as the other machine's mount.

**Fix.** The match stands only if what was dropped is a bare mount: a drive's letter, a share, a volume or one top folder. Otherwise the file is taken, and the command names it as doubtful and fails.

**Test.** `t58_*` in `studio/cuts.rs`, seen to fail without the fix.

**Cost.** A path such as `/Users/me/show/a.wav`, with no project's name in it, now fails though its file is taken.

**Later.** A match of nothing but the file's own name is doubtful too, whatever the mount.

**Left.** If a folder's name matches as well, a share or a volume is taken for the timeline's project (`known_bug_t58_*`). That is how the first release pins a cut made on a share of its project.
