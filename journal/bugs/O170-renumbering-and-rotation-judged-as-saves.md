# O170: renumbering and rotation were judged as saves

**Found by** an independent test of recent fixes.

**Showed.** Closing a gap in one's own takes overwrote, untold, the one that a colleague had moved away. Shifting frames froze one that a colleague had painted. A logger's second rotation conflicted.

**Cause.** The first fix for O167 judged numbered renames by callers that had missed nothing, or had kept the file, and let them follow a rename. It took a joined refill, or a child's append, for a rewrite. No release had it.

**Fix.** Only a caller that has discarded a missed version is judged, and that save never follows. Those two count as appends.

**Test.** The two `o170_*` tests, which were not run with the fault.
