# O105: between two users of one workstation, two stale saves give a notice where they should conflict

**Seen.** Ann's editor had loaded `f`. Bob, another Unix user, wrote `z` and ran `ln -sf z f`, and her save through the link replaced `z`. Likewise her `cp` over a file
that she had found missing, which Bob had made and then restored. Between workstations both conflict.

**Found by.** An independent tester of real programs, with the rest of O98.

**Cause.** A name's own bases passed only through a link that another workstation had made, and a restore ended every user's miss.

**Fix.** They also pass when a user puts a link at a name that another knows, at once and so offline too. A restore ends no miss of a file that another user saved.

**Tests.** `users::o105_*`, which were seen to fail.

**Cost.** It is not known who restored a file, so a user who had found it missing must load it before replacing it, even if the restore was theirs.
