# T12: `resolve` discarded a side that nobody saw

**Seen.** `--keep FILE` named a side that its author had since carried on, and the later save went to history.

**Cause.** A resolve covered whatever the hub had at that moment, and the old side passed for a merged file.

**Fix.** The workstation remembers the sides that `rushes conflicts` last showed. Any resolve is refused if another machine's
has arrived since, and a superseded side is never taken for a merged file.

**Left.** A conflict that was never listed, or not since a restart, is taken as seen in its folder
(`truthful::known_bug_t12_*`).

**A later conflict.** The listing was first dropped when the file's version changed. So if a colleague resolved it and another
conflict opened, that one was resolved unseen. A listing now holds until this workstation lists or resolves the file again.

**Test.** `truthful::c17_*`.
