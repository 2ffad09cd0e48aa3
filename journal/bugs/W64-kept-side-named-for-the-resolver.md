# W64: a second `resolve --keep both` named the copy after the wrong person

**How it showed.** Ann kept both three times, and Bob's saves became `f (bob)`, `f (bob) (ann)` and `f (bob) (ann, 1753-2)`.

**Found by.** A tester's note, which the fixer of the writers' bugs reproduced.

**Cause.** A name that was taken got the usual spare, which has the name of whoever made the change.

**Fix.** The hub numbers them: `f (bob 2)`, `f (bob 3)`. Past 99 it gives a spare name as before.

**Test.** `conflicts::w64_*` in the hub's rules, which failed before.
