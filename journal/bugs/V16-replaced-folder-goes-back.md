# V16: a replaced folder goes back in time offline

**Found by** an independent test of the core.

**Showed.** While a laptop is off, a colleague runs `mv delivery old; mv staging delivery`. It starts, lists the project and goes offline. It then reads what `staging` held when it last looked.

**Cause.** Nothing refreshed a stale folder that took another's path.

**Fix.** When a folder's entry comes at a new place, the stale folders at and under it are listed. If the link fails first, the user is told.

**Test.** `v16_*` in `studio/absences.rs`, seen to fail without the fix.

**Left.** In that round trip the old listing can still show, and a crash then loses the notice. A symlink that is pointed at a stale folder does not refresh it.

**Last fix.** Such a folder's row is marked until it has been listed, and meanwhile gives EIO offline, also after a crash. The mark goes on every stale folder that a colleague has moved.
Marking only those that took another's path would need a memory of every path that a folder has left. This workstation's own moves are not marked, so their verdict is now taken in while they are still queued.

**Cost.** If the link fails within that round trip, a folder that was merely renamed cannot be used offline either.
