# H73: after a restore, a save was sent again before its own base

**Found by.** The simulator, `crowded` 400276136.

**Seen.** A lone writer's saves became conflicts with each other.

**Cause.** A trace names only the last change at a name. Here that was a backup whose answer had been lost, so it had no trace of its own, and nothing led on to the save before it.

**Fix.** A change also waits for its workstation's own versions that it names.

**Test.** `restored_faults::retimed::h73_*`, which was seen to fail.

**Limit.** If the base is a colleague's, such a change can still pass it. That is a conflict, and its author is told (`known_bug_h73_*`).
Both tests empty the trace themselves, in place of the lost answer.
