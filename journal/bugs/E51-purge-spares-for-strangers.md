# E51: a purge spared footage for machines that could not need it

**Found by** an independent test of the fix for E4, which caused it.

**Showed.** Moved footage stayed for an absent machine whose user had neither project, and for the former id of a desk that had joined again.

**Cause.** Every span counted.

**Fix.** A move records its projects, and counts only for their users. A former id stops counting once its successor has renewed.

**Test.** `e51_*`.

**Left.** Access is judged as it is now, so an unsent copy is not spared while its author's access is withdrawn.
