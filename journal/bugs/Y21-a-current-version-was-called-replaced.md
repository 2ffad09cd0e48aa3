# Y21: a version that was still current was called replaced

**Found by** an independent test of release 1, with `rsync --append-verify`.

**Showed.** The outdated copy conflicted, rightly. But the colleague was told that their save was replaced, and that theirs was a version which mixed both files.

**Cause.** rsync appended to the colleague's version, so that side had them among its owners. Its second attempt replaced the side.

**A fix that failed.** When a side went, nobody at another machine was told who also owned the version that stayed current. The simulator's `calls` scenario then broke never-silent in seeds 11, 19 and 121:
someone can own the current version and have other work in the side. The fix was undone, since a false notice is better than a missing one. A narrower one must know that the side only added to that version.

**The fix.** A side records the version that it was made from, if that was current and stayed so. When that side goes, the owners of that version are not told, unless they are at the side's own machine. A side that grew from another side spares nobody.

**Test.** `conflicts::y21_*` in `ledger`. The first 200 seeds of `calls` pass.
