# V15: an open log gets ESTALE after an absence

**Found by** an independent test of the core.

**Showed.** At the first lock through an append-only handle.

**Cause.** `move_to_newest` took the need for a listing as a refusal.

**Fix.** It waits for the listing.

**Test.** `v15_*` in `studio/absences.rs`, seen to fail without the fix.
