# O125: a peek is the base of an open file's replacement, and that version comes back (open)

**Seen.** `calls` 622008271. A program peeked at a colleague's version, which then left the name. It opened the file while another program's outdated save was showing,
and replaced the content once the hub had rejected that. A resolve brought the peeked version back before it closed, and its save committed. Nobody is told. It stays in history.

**Found by.** The simulator. The test fails on f6ae0411 too.

**Cause.** `guard_change` finds that a save on the opened version could only be a side, and so leaves the handle the base that it got at its open. That is the peek's.

**Left.** Giving such a replacement no base, when its program is behind and that base is not the version that it knew, mends the test and passes the drive's other tests.
It came after the last review, and has had no search of the simulator, so it is not in.

**Test.** `leftovers::known_bug_o125_*`.
