# O125: a peek is the base of an open file's replacement, and that version comes back (fixed)

**Seen.** `calls` 622008271. A program peeked at a colleague's version, which then left the name. It opened the file while another program's outdated save was showing,
and replaced the content once the hub had rejected that. A resolve brought the peeked version back before it closed, and its save committed. Nobody was told. It stayed in history.

**Found by.** The simulator. The test failed on f6ae0411 too.

**Cause.** `guard_change` finds that a save on the opened version could only be a side, and so leaves the handle the base that it got at its open. That is the peek's.

**Fix.** Such a replacement now has no base, if its program is behind and that base is not the version that it knew. So it conflicts. A change to a part is judged as before.

**Test.** `leftovers::o125_*`.
