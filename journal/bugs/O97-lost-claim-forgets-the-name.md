# O97: locking a new file made its user forget the name, though the claim was lost

**How it showed.** `calls` 400321420, 400348984, 400353272, 400353695 and 400404939. A user had had a file, which was deleted. A program made it again and
locked it, but a colleague's was first. The user's next save replaced that with only a notice.

**Found by.** The simulator, while a written file's lock claimed its name too (W45). That was undone, so the seeds no longer reach it.

**Cause.** A claim counts as placing a file that nobody has written, which drops its user's base.

**Fix.** A user who had a base there has the claim as its base, and so falls behind a colleague's version.

**Test.** `renamed_unread::o97_*`.
