# W69: a safety copy by `copy_file_range` let a stale save win

**Seen.** An editor had loaded `f`, and Bob saved it. The editor copied `f` to `backup/f` with `copy_file_range`, as Rust and Node do, and saved what it had. That committed, and nobody was told. It was in 87b3e4c too.

**Found by.** An independent tester of real programs.

**Cause.** The mount counted the call as a read, though it puts nothing in its program's memory.

**Fix.** A process that had the file before someone else's version, or whose ancestor had, keeps that base. It may still delete the version that it copied, as a move does.
For its user, and for any other process, the copy is a load. So `cp f g`, an edit and `mv g f` commit (C26).

**What failed.** The first fix ignored the call for a process that was behind. An independent tester showed that a program which moves deliveries away by copying and
deleting then conflicted at the second, and so did its user's edit of a copy. And it missed a file that was renamed over the old one, and a child's copy.
The second took a real read through the same open for more copying, which made a needless conflict. The two are now counted apart.

**Tests.** `loading::w69_*`, which were seen to fail, one before each fix, and `telling::w69_*`, which was written with the second.

**Cost.** As for `sendfile` (W46): one long-lived program that had read, saved or copied an older version, copies a colleague's, and then saves at that name, conflicts. Its calls there are those of the stale save.

**Limit.** A copy of a version that its own user saved is a load, so that one person's tools do not conflict with each other.
