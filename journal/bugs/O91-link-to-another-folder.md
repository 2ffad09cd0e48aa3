# O91: a stale save through a re-pointed `latest` link replaced a colleague's new version

**Seen.** `d` was a link to `v1`, and Ann's editor loaded `d/f`. Bob made `v2`, edited `v2/f` and ran `ln -sfn v2 d`. Her save replaced his, with no notice if any
program of hers had read it.

**Found by.** An independent tester of real programs.

**Cause.** The kernel follows the link, so the editor had no base at `v2/f`.

**Fix.** O79's leads hold for folders too. The bases of processes pass once, name by name, from the old target to the new. A lead waits at a name that is not yet in view.
They do not pass to the user's own files, or a tool that publishes versions would conflict with itself. Only a process that was behind stays so, where a link has taken its folder's name.

**What failed.** Passing them to empty names at once, and keeping every process behind. An independent tester had one user's own saves conflict by each.

**Test.** `links::o91_*`.

**Cost.** A running program that had `v1/f` under that name must load a colleague's `v2/f` before replacing it, once a link has gone from one to the other.

**Limits.** A user's base does not pass to a link's target, so a program that never had the file replaces it as one that was never read.
A link that is changed here counts once that is committed.
