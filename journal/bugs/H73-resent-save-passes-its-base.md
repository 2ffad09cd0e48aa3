# H73: after a restore, a save was sent again before its own base

**Found by.** The simulator, `crowded` 400276136.

**Seen.** A lone writer's saves became conflicts with each other.

**Cause.** A trace names only the last change at a name. Here that was a backup whose answer had been lost, so it had no trace of its own, and nothing led on to the save before it.

**Fix.** A change also waits for its workstation's own versions that it names.

**Test.** `restored_faults::retimed::h73_*`, which was seen to fail.

**A colleague's base** could still be passed. A trace now also names whoever made the content at each of its names. `h73_so_it_does_*` loses a real answer, and was seen to fail.

**Cost.** A few more rows are read for each change, and a trace can be one entry longer for each name.
