# W31: a version lacked its writer's earlier writes

**How it showed.** `writers::w4_a_close_or_fsync_…` failed once on a loaded machine, with `Old+1+3` in a history that had `+2` before and after it.

**Cause.** A killed replacement is withdrawn a moment before its handle is released, and counted as replacing until then. A write in
between went to a new ground, which began from the last save.

**Fix.** A withdrawn writer is no replacer (`Drafts::replacers`).

**Test.** `racing::w31_*` in the drive's rules, which failed before.

**Cost.** None.
