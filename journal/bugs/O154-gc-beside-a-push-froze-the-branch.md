# O154: git gc beside a push froze the branch

**Found by** an independent test with real git, and by the seeds 910007900 and 910009845 of `crowded`.

**Showed.** A push that had read `refs/heads/main` before a colleague packed it conflicted with that deletion. In the seeds, the last holder of `bin.lck` had been killed in a slow save, and the next conflicted.

**Cause.** A miss never outranked an earlier read, as every creation begins with one.

**Fix.** A process that takes `NAME.lock` while `NAME` is empty, and misses it twice under that lock, has looked. It and its user start afresh there.

**Test.** `needless::o154_*`.
