# E16: commits used up a full bucket's reserve

**Found by** an independent test of retention and purging.

**Showed.** After about a thousand commits on a full folder bucket, not even a deletion or a purge committed.

**Cause.** One reserve of 4 MiB served every commit.

**Fix.** Blocks leave a 1,024th of the disk free, and there are three reserves. The leader asks a store what is left. Once blocks are refused, batches take turns. As room runs out it holds all changes but deletions, which it gathers into few segments, and then those too. Purges and rounds are never held.

**Test.** `e16_changes_that_free_nothing_leave_room_for_a_deletion_and_a_purge`.

**Cost.** That share of the disk, 5 MiB more of reserves, slower commits on a full bucket, and a new request in `rushes-store/5`.

**Left.** Deletions can use up their own reserve before a project is empty, and are then held: `known_bug_e16_*`. The hub would have to delete a tree from one log entry.

**The control.** This was thought to be no worse than a full local disk. It is worse: on a full ext4, `rm` of 2,000 files succeeded. So it stays a bug, though nothing is lost.
