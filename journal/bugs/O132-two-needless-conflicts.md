# O132: two rare, needless conflicts

**Found by.** The simulator's `editing` scenario.

- Seed 762006880. A slow save is killed after renaming its file away. The next holder of the lock file finds the name empty, and its new file goes by an old base.
- Seed 801006774. A renderer truncates a colleague's render on the base "no file", so it seems to have found the frame missing earlier. The checker expects any second render to commit.

**Open.** Both contents are kept, and no program is known to meet either in ordinary work.
