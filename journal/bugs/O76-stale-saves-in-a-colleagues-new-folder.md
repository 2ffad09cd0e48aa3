# O76: in a colleague's new folder, some stale saves win that would conflict in the old one

**Seen.** Ann had read `d/f`, and Bob put a new `d` there, with a new `f`. These commit, with a notice: `head -c16 d/f; cp stale d/f`; `flock d/f cp stale d/f` from an
outdated editor's child; and that editor's rewrite under a lock after it has appended. `rm d/f`, and later `flock d/f install stale d/f`, commits with no notice of the save.
That last was a conflict in 87b3e4c.

**Found by.** An independent tester of O72's fix.

**Cause.** By reading, O68's: nobody falls behind when a new folder brings another file to a known path. O72's fix covers a process's own record, not its user's or an
ancestor's. `knowledge` looks for a reader only in the folder where it found the first owner, so a lock makes the save a turn.

**Fix.** O68's second: bases follow the path.

**Test.** `swept::o76_*`, one for each, and `sequences::o76_*`.
