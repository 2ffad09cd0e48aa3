# W50: a reservation did not follow a rename over another file

**How it showed.** Ann reserves `cut_v2` and renames it over `cut`. Bob's save of `cut` commits, and the empty name stays reserved.

**Found by.** An independent tester of the promises.

**Cause.** Only moves took a scope along. This rename is a save, and a deletion of its source.

**Fix.** The hub moves the scope in the same step, unless the rename makes a backup or the target is in a scope already. Then the old name stays reserved.

**Test.** `reservations::w50_*`. The first failed before; the second guards the exceptions.
