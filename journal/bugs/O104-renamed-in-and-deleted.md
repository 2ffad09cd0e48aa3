# O104: deleting a colleague's file that was renamed over a known one tells nobody

**Seen.** Ann's program had loaded `f`. Its child ran `mv n f`, with Bob's unread `n`, and the program then deleted `f`. Bob was not told. His file stays in the trash.

**Found by.** An independent tester of O99's fix, as a control.

**Cause.** The rename counts as a peek (O70), and the deletion asked only whether the version was another machine's. A rename over a file makes it this one's.

**Fix.** It asks whose work the version holds. So the author is told, and if the deleting process had loaded an older version and had no part in the rename, it is a conflict.

**Test.** `guard::o104_*`, which was seen to fail.

**Cost.** None.
