# O124: between two users of one workstation, a rename passes for a load (fixed)

**Seen.** Bob, a Unix user, saved `g`. Ann's program, which had `f`, renamed `g` over it unread and then saved `f`. Nobody was told. Bob's content stays in the history of `f`.
Between workstations he is told. If she had `f` and another of her programs renames, the save conflicts. If `f` was another workstation's and she never had it, only its author is told.

**Found by.** An independent tester, as a lead. The test confirms it.

**Cause, by reading.** The rename is her save at `f`, so it becomes her base. The workstation gives its notice only to a user with no base at all, as in O120.

**Left.** Giving the notice when the base is only a rename of another user's file should mend it. Nothing was tried, as it was found after the last change to the product.

**Test.** `users::known_bug_o124_*`.

**Since.** With [Silence needs proof](../silence-needs-proof.md), a renamed file keeps its owners. The test is now `users::o124_*`.
