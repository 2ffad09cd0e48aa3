# W58: a save that another program wrote across can be two equal versions

**Found by.** The outside check of the promises (seed 8402, P4).

**Seen.** One program had emptied a file and was filling it. Another on that workstation saved it in place. The first then wrote over all of that, and closed. History had its save twice.

**Cause.** Since the fix for [W34](W34-filled-file-written-over.md), such a program's own bytes are saved, and then the file as both left it. Here those are the same.

**Open.** The drive's rules see neither offsets nor bytes, so they cannot tell. The mount would have to compare the two snapshots, or track what each writer covered. That was not attempted.
Dropping either save would lose content when they differ. No content is lost or wrong.

**Test.** `writers::known_bug_w58_*`.
