# O113: a user's own commit hid another user's later save

**Seen.** Ann and Bob were Unix users of one workstation. Her program saved `d/f`, and he saved it before hers had committed. Her program then ran `rm -rf d; mkdir d` and saved
what it had. In half of 120 runs there was no conflict, and often no notice. It is older than the fix for O110.

**Found by.** The author of the fix for O110, with an independent tester's random stories.

**Cause.** When the hub's version is the one that an owner knew, that owner is no longer behind. Her own save's verdict did that, though his was still to come.

**Fix.** For an owner that has missed another user's save, the name must also show that version here.

**Test.** `users::o113_*`, which was seen to fail.

**Cost.** None.
