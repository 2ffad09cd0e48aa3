# O104: deleting a colleague's file that was renamed over a known one tells nobody (open)

**Seen.** Ann's program had loaded `f`. Its child ran `mv n f`, with Bob's unread `n`, and the program then deleted `f`. Bob was not told. His file stays in the trash.

**Found by.** An independent tester of O99's fix, as a control.

**Cause.** By reading: the rename counts as a peek (O70), and a deletion asks only who is behind.

**Test.** `guard::known_bug_o104_*`.

**Left.** No fix has been tried. O99's fix tells the author where the file came in a folder.
