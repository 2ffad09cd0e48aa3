# H132: a failed `join` used up its token

**Found by** an independent test of the operator's tools.

**Showed.** With the store down it failed, blamed the hub, and took effect later.

**Cause.** Its key was only in memory, so a second run was no repeat.

**Fix.** The key is saved first, and used again with that invitation. The error names the store.

**Test.** `h132_*` in `studio/enrolment.rs`.

**Left.** The repeat must come before the invitation expires.
