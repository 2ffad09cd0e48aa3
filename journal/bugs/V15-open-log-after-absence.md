# V15: an open log gets ESTALE after an absence

**Found by** an independent test of the core.

**Showed.** At the first lock through an append-only handle.

**Cause.** By reading, `move_to_newest` takes the need for a listing as a refusal.

**Open.** No fix has been tried, and it has no test.
