# K1: a read that was thrown away let an outdated save commit

This also takes U4, U5, O100, O138 and O139, in formats that can be compared.

**Found by** an independent test of release 1.

**Showed.** vim with `backupdir` outside the drive, a script that compares before it copies, and `cp` after a previewer of an unlisted name each replaced a colleague's edit with no conflict. For a gzipped file nobody was told.

**Cause.** The read moved the base. The comparison of contents could only add a notice, and found no lines in compressed bytes.

**Fix.** The comparison now makes the conflict, and unpacks gzip, zip and Zstandard. [A save's content decides whether it is outdated](../content-is-evidence.md) has the rule, its costs and what is left.
It reads the last 4,096 versions of a history, where it used to give up on a longer one.

**Tests.** `discarded::*` end to end, whose outdated cases used to assert that there was no conflict, and the tests of `undoing` and `unpacking`.
