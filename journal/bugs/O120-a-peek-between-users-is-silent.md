# O120: between two users of one workstation, a first peek silences the notice (fixed)

**Seen.** Bob, a Unix user, saved `f`. Ann, who had never had it, read one byte and replaced it. Nobody was told. With no peek there is a notice, and between workstations there is one either way. It stays in history.

**Found by.** The author of the fix for O105, tracing an independent tester's random story.

**Cause.** The hub takes both users for one author, so it gives no notice of a doubted save. The workstation gives one only to a user with no base at all.

**Test.** `users::known_bug_o120_*`.

**What failed.** Giving it also when the user's base is a peek. That passed the test, but two users who change parts of a file in turn, as of a database, got a notice at each of six turns.
Where the notice is given, it is not known how much the save replaces. Carrying that there was not tried.

**Since.** With [Silence needs proof](../silence-needs-proof.md), the hub tells one Unix user of another's replacement. The test is now `users::o120_*`.
