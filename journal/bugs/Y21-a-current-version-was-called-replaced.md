# Y21: a version that was still current was called replaced

**Found by** an independent test of release 1, with `rsync --append-verify`.

**Showed.** The outdated copy conflicted, rightly. But the colleague was told that their save was replaced, and that theirs was a version which mixed both files.

**Cause.** rsync appended to the colleague's version, so that side had them among its owners. Its second attempt replaced the side.

**Fix.** When a side goes, nobody at another machine is told who owns the version that stays current. This is in the ninth edition of the rules.

**Test.** `conflicts::y21_*` in `ledger`.
