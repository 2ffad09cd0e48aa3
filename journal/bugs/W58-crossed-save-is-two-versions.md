# W58: a save that another program wrote across could be two equal versions

**Found by.** The outside check of the promises (seed 8402, P4).

**Seen.** One program had emptied a file and was filling it. Another on that workstation saved it in place. The first then wrote over all of that, and closed. History had its save twice.

**Cause.** Since the fix for [W34](W34-filled-file-written-over.md), such a program's own bytes are saved, and then the file as both left it. Here those are the same.

**Fix.** The drive's rules see no bytes, so the mount compares the writer's own with the draft's before it saves them. If they are equal, the second save only settles
the other writers. The comparison fetches nothing, and stops at the first difference. A database is not compared, as its snapshot is more than its bytes.

**Test.** `writers::w58_*`, which both failed before.

**Cost.** The save of a crossed replacement reads both copies from the local disk, as far as they agree.
