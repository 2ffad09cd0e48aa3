# O115: moving a file to a backup's name and back forgot who had it

**Seen.** Ann's editor had loaded `f`. Its child ran `mv f f.old`, and over two seconds later `mv f.old f`. Bob then saved `f`, and her stale save replaced that with only a notice.
After a shell's two renames, deleting his version told nobody.

**Found by.** The author of an attempt at O101, comparing sequences of calls with and without the renames.

**Cause.** A move drops the mover's bases at its target, and brings those of its source. But current bases do not go along to a backup's name, so none came back.

**Fix.** When a file moves back from its backup's name, the bases on that very version stay.

**Test.** `renamed_aside::o115_*`, which was seen to fail.

**Limit.** A user's base at an emptied name ends after a minute, and may have been cleared by then. A process's lasts.

**Cost.** None.
