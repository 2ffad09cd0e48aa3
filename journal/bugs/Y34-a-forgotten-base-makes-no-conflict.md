# Y34: A base that a bound had pushed out made no conflict

**Found by** an independent test of release 1.

**How it showed.** An outdated save replaced a colleague's edit with only a notice, in two cases. Its desk had seen 65,536
of its files deleted, and then the colleague renamed the file. Or the colleague had published the file's folder 256 times.

**Cause.** The readers of files that had left their names were kept in memory, up to a bound. Deleted files filled that for
good, and the lowest id was dropped, which was the newest entry. A restart dropped them all. A name also remembered only
its last 256 former folders.

**Fix.** Neither forgets now. Departed readers are on the disk, and are pruned as the bases are, when their processes have
ended. What was known in a folder that drops off a name's list is merged into that name's *attic*, a folder that never
existed and counts as the earliest former one. Subfolders get attics within it. So the list could shrink to 32.

**Test.** `scale::bounds::y34_*`. The first failed without the fix. The second publishes 36 times, so it passes release 1's
longer list: with 262 publishes it ran for eight minutes unoptimised, and was stopped.

**Tried.** Dropping only the folders without bases fails for a desk that looks into each. Marking the name, and making
every later save there conflict, cannot tell a process that had a base from one that has started since.

**Cost.** One more row for each file that a colleague deletes and that was read or saved here.
