# V16: a replaced folder goes back in time offline

**Found by** an independent test of the core.

**Showed.** While a laptop is off, a colleague runs `mv delivery old; mv staging delivery`. It starts, lists the project and goes offline. It then reads what `staging` held when it last looked.

**Cause.** Nothing refreshed a stale folder that took another's path.

**Fix.** When a folder's entry comes at a new place, the stale folders at and under it are listed. If the link fails first, the user is told.

**Test.** `v16_*` in `studio/absences.rs`, seen to fail without the fix.

**Left.** In that round trip the old listing can still show, and a crash then loses the notice. A symlink that is pointed at a stale folder does not refresh it.
