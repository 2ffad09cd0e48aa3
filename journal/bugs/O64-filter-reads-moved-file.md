# O64: a filter that read a colleague's version under another name conflicted (partly fixed)

**Seen.** Ann had once had `f`, and Bob had saved it since. She ran Python's `fileinput` in place, or `mv f f.in; sed … f.in > f`, and `f` was frozen,
although all of Bob's version had been read.

**Found by.** An independent tester of real programs.

**Cause.** A read counts only at the name where the file is, and a refill's base is fixed when it is opened.

**Fix.** While a prompt refill is open and unwritten, its opener or a child of that may load the colleague's removed version under any name, if neither has a base of its
own. The colleague is told, once for the folder (C26).

**What failed.** The first fix also took a read after the writing, and one of the user's own append, for a load. An independent tester found both.

**Tests.** `scripts::o64_*`.

**Left.** A filter that reads a copy, as in `cp f f.bak; sed … f.bak > f` (`known_bug_o64_*`), or that reads before it opens `f`, or writes before it has read half, still conflicts.
Nothing shows that the copy holds that version until it has been sealed. And before the open, the calls are those of `mv f f.old; gzip f.old; cp stale f`,
which must conflict. Through mounts `fileinput` still conflicts too, which was not traced. Both contents are kept, and any read of `f` first avoids it.
