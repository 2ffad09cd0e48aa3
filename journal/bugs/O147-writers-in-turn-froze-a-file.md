# O147: two programs that only wrote a file in turn froze it

**Found by** an independent test of saves.

**Showed.** Two workers of one user rewrote `progress.json` in turn. The third save conflicted.

**Cause.** A process was held to its own last save, though it had never read the file.

**Open.** Passing a turn between a user's programs that had not read the file was tried. It overwrote edits in silence ([O165](O165-new-document-overwrote-an-edit.md)), and was undone.

**Test.** `known_bug_o147_*`.
