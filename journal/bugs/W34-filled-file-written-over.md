# W34: a file that was filled from nothing had no version if another program wrote over it in place

**How it showed.** One program emptied a file and wrote it whole. Another wrote over that in place before the first closed. The first
one's version had the other's bytes, and its own content was in no history.

**Judged.** A local disk loses those bytes too. But every closed save is to be a version, and a writer that empties a file saves
the whole of it. Two such writers already got a version each.

**Cause.** A writer got bytes of its own only when another replacement crossed it.

**Fix.** It also gets them when another program is about to write over it (`spare_fillers`). Its `close` saves those, and then what
a local disk would hold. A program that patches its own output, or its script's, is only finishing that.

**Test.** `writers::w34_*`, which failed before.

**Cost.** One more version in such a race.
