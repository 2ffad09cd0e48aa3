# O90: removing a colleague's symlink and creating a file there conflicted

**Seen.** Ann had once had `g`, and Bob made it a link. Her `rm g; echo x > g`, `install`, `cp -b` and `tar x` each conflicted.

**Found by.** An independent tester of real programs.

**Cause.** O58's exemption needed the link to be at its name, and since O74 a creation never takes a link's removal back.

**Fix.** The guard remembers that the last version missed was a link. A program with no base of its own then refills the name unread, and the author is told.
Having found the name missing just before the link came still conflicts, as it does with any file (C19).

**Test.** `links::o90_*`.
