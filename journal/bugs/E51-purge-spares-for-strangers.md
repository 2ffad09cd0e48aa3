# E51: a purge spared footage for machines that could not need it

**Found by** an independent test of the fix for E4, which caused it.

**Showed.** Moved footage stayed for an absent machine whose user had neither project, and for the former id of a desk that had joined again.

**Cause.** Every span counted.

**Fix.** A former id stops counting once its successor has renewed.

**Test.** `e51_*`.

**Left.** It still stays for the absent stranger, until that is back or let go (`limit_e51_*`), and the report names it. Counting only the users of a move's projects was tried, and undone: an independent test lost a copy whose author had since lost that project.
