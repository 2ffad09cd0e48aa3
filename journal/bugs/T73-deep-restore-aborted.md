# T73: restoring a deep tree aborted the mount

**Found by** an independent test of the commands.

**Showed.** `restore --snapshot` over 1,900 levels overflowed the stack.

**Cause.** Each level's future was polled inside its parent's.

**Fix.** The tree is taken a level at a time.

**Test.** `t73_a_snapshot_restores_the_deepest_tree`.
