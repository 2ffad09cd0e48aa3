# Y21: a version that was still current was called replaced

**Found by** an independent test of release 1, with `rsync --append-verify`.

**Showed.** The outdated copy conflicted, rightly. But the colleague was told that their save was replaced, and that theirs was a version which mixed both files.

**Cause.** rsync appended to the colleague's version, so that side had them among its owners. Its second attempt replaced the side.

**A fix that failed.** When a side went, nobody at another machine was told who also owned the version that stayed current. The simulator's `calls` scenario then broke never-silent in seeds 11, 19 and 121:
someone can own the current version and have other work in the side. The fix was undone, since a false notice is better than a missing one. A narrower one must know that the side only added to that version.

**Test.** `conflicts::known_bug_y21_*` in `ledger`, which is expected to fail.
