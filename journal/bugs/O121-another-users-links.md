# O121: between two users of one workstation, symlinks still let stale saves through (always told)

**Seen.** Bob is another Unix user, and Ann's program had loaded `f`. Each replaced version stays in history.

- `f` was a link, and Bob replaced it with a file. Her save, before his had committed, won with only a notice. If he pointed it at a new file instead, and she peeked and saved under a lock, there was no notice.
- Bob ran `mv f f2; ln -s f2 f` and saved. Her program removed the folder, made it again and saved `f`. Nobody was told.

**Found by.** An independent tester of O105's fix, with random stories. Both are older than that fix.

**Cause.** Bases leave a link's old target only when the hub reports the change. And making a link puts no other user behind at its name, while no base goes to `f2`, which is a backup's name.

**Fix, of the second.** A link puts the other users who knew its name behind, as a save does.

**Tests.** `users::o121_*`, which was seen to fail, and `known_bug_o121_*` for both cases of the first. The peek silences the notice with or without the lock.

**Tried, and not kept.** Leaving the lead as soon as a link is unlinked. That made the first test's save a conflict, and the drive's other rules held, of which those for restores and sequences were not run.
But it covers neither a rename over the link nor a link that is pointed elsewhere, and those were not tried.

**Since.** With [Silence needs proof](../silence-needs-proof.md), the other user is always told. There is still no conflict, which `known_bug_o121_*` ask for.

**Since release 2.** A link that is removed or replaced on this workstation leaves its lead at once (`rules/leads.rs`), so the first case conflicts.
When another user points the link elsewhere, that lead passes to the new target at once, and a version that a neighbour saved there counts as missed. Both tests now pass.
