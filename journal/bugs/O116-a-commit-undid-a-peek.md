# O116: two programs that updated a record in turn, under a lock, conflicted

**Seen.** On one workstation, A saved v2, B saved v3, and A read a few bytes of v3. Then v2's commit arrived, and A's write in place froze the file. It showed in 11 of 80 runs with no fault. 87b3e4c did not have this.

**Found by.** An independent tester of locks.

**Cause.** As in [O113](O113-a-users-own-commit-hid-anothers-save.md), the commit of v2 passed for the return of the version that A knew. That took A's base back to v2.

**Fix.** For whoever has missed a save of this workstation's, a version is back only once the name shows it here.

**Test.** `users::o116_*`, which was seen to fail.

**Cost.** None.
