# T49: a pin or warm order missed two kinds of rename

**Found by.** An independent tester of the fix for T37, and the author of the fix for T47.

**Seen.** `status` said "ready, 0 B" at the old name, and the file gave EIO offline at the new one, after either of these.

- A pinned file is renamed over another.
- A pinned folder is deleted and made again, and the new one is renamed.

**Cause.** In both, the scope's own file is in the trash, so the scope waited at its name. A rename over a file is a save there and a deletion of the source.

**Fix.** For each name, the hub keeps which file a rename last took from it. A scope whose name is empty asks where that has gone, at any depth
of its path. Nothing depends on what the workstation saw, so it works after time away, and for a machine that stands in for an order.

**Not chosen.** Moving the scope there for good. That lost a restored folder (T47), and a save that first renames its file over a backup would take the pin along.
So the scope's own file comes first, then whatever has its name, and only then the renamed one. `status` shows which.

**Test.** `warming::pins_and_orders_follow_a_rename_*`. It has the cases of the two expected failures.
