# O130: a colleague's file goes untold when an open file is renamed over it, and on (fixed)

**Seen.** `calls` 631043609. A file that was being replaced, and was still open, was renamed over a colleague's unread file, back, and then over a third. The colleague's file
was moved and deleted, and they were not told, as they would be of its replacement. It is in the trash.

**Found by.** The simulator.

**Cause.** From reading the code: the first rename takes only the draft, so the colleague's version becomes the open file's last save. The second moves that along. The third takes
only the draft again, and `leave_last_save` deletes the last save as if it were the program's own.

**Left.** Nothing was tried.

**Test.** `leftovers::known_bug_o130_*`.

**Since.** With [Silence needs proof](../silence-needs-proof.md), every deletion without a proof is told. The test is now `leftovers::o130_*`.
