# O67: a peek at one file made a peek pass for a load at another

**Seen.** `calls` 300397261. A user had peeked at `g`, missed its next version, and renamed it over their own `f`. A colleague saved `f`.
After a peek at that, the user's rewrite committed, with only a notice.

**Found by.** The simulator.

**Cause.** What was missed goes along with a rename, and with it how little would do for a load.

**Fix.** After a rename that is a save, a load is half of the file, as after any other save.

**Test.** `unloaded::o67_*`.
