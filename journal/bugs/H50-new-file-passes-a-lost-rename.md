# H50: after a restore, a new file conflicted with one that had left its name

**Found by.** The author of the fix for H48, with its seeded test.

**Seen.** Bob renamed or deleted `f`, and Ann, who had seen that, made a new `f`. The hub lost Bob's change. If Ann was back first, her file became a side of the old one, and Bob's change failed.

**Cause.** New work waited for lost changes only at the name where their file was last seen. A save that had been sent without an answer waited only for the files that it had met, and an empty name has none.

**Fix.** It also waits at the name where the hub still has a moved file. An unanswered save waits for the deletions that had been seen when it was first sent.

**Test.** `restored_faults::retimed::h50_*`, which was seen to fail.

**Limit.** For a file that only passed through a name, see [H59](H59-new-file-passes-a-passing-one.md).

**Cost.** Such a save waits up to `resend-wait-seconds` for a colleague who is away.
