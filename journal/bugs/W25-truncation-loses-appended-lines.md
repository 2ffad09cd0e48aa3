# W25: Copying a log and truncating it lost an open appender's lines

**How it showed.** `cp log log.1; truncate -s0 log`: the lines that the appender had not saved were nowhere.

**Cause.** `cp` reads the last save (R2), and the truncation wiped the shared draft.

**Fix.** Before a writer empties a draft, others' unsaved changes are kept in its ground (W4), and that is saved as a
version before the emptying is.

**Test.** `writers::w25_*`.

A cut to any other length lost them too. It now saves the other writers first (`w25_shortening_…`, which fails on 68450a8).

**Cost.** The lines are in the log's history, and not in the copy, which R2 keeps at the last save.
