# O105: between two users of one workstation, two stale saves give a notice where they should conflict (open)

**Seen.** Ann's editor had loaded `f`. Bob, another Unix user, wrote `z` and ran `ln -sf z f`, and her save through the link replaced `z`. Likewise her `cp` over a file
that she had found missing, which Bob had made and then restored. Between workstations both conflict.

**Found by.** An independent tester of real programs, with the rest of O98.

**Cause.** By reading: a name's own bases pass only through a link that another workstation has made, and a restore ends every user's miss.

**Test.** `users::known_bug_o105_*` shows the link.

**Left.** Not tried, for lack of time.
