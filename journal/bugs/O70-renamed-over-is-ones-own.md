# O70: a colleague's file that is renamed over another can then be replaced with no notice (open)

**Seen.** `calls` 100601819. A user renamed a colleague's copy over a file, never read it, and later rewrote it. Nobody was told.

**Found by.** The simulator. Its checker was changed to allow that, and an independent review of the change asked for it to be listed.

**Cause.** A rename over a file is a save, whose author is whoever renamed.

**Left.** No fix was tried. The content stays in the histories of both names.

**Test.** `renamed_aside::known_bug_o70_*`.
