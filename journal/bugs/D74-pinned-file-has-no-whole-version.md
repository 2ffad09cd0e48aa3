# D74: a pinned file stopped opening offline when a colleague had just saved it

**Found by.** An independent test of reading.

**Showed.** A laptop left two seconds after a new version was saved. Neither version could be read.

**Cause.** The view showed the new version at once, and the pin let the old one go before it had the new.

**Fix.** The drive keeps the pinned entry as a *standby*, in table `y` of the queue, and the pin keeps its blocks. If the hub goes before the next version is whole, the mirror returns to it, and a save from it conflicts.
A standby ends once a program is shown the next version, or `sync`, a lock or a marker vouches for that.

**Test.** `d74_*` in `studio/readiness.rs`, seen to fail without the fix.

**Cost.** Both versions take room for a while.

**Left.** If both do not fit in the cache, the old one gives way. There is no standby for a file that has been renamed or that was already conflicted, for a warm order (`known_bug_d74_*`), or while the hub answers and only the store is away.

**Later.** An independent test found that any command that caught up with the hub, such as `history`, ended every standby. Now `sync` ends all, since it promises every earlier commit.
`reserve`, and commands that change files, end those under their path. A standby's blocks are held from the collector.

A conflict between colleagues also ended a standby. The file now loses its sides, unless a program has looked at any of those names. Its test was seen to fail without that.

Going back across a rename was tried, and undone: an independent test found that a file vanished offline after a renumbering. A renamed file gives EIO again (`known_bug_d74_*`).
