# O65: an outdated save replaced a colleague's edit through the link that they had left at its name

**Seen.** Ann's editor had loaded `f`. Bob edited it, and ran `mv f f_v2; ln -s f_v2 f`. Her save followed the link and committed at `f_v2`,
with only a notice to Bob.

**Found by.** An independent tester of real programs.

**Cause.** Bases go along with a rename that is made here, and not with a colleague's. So the editor seemed never to have known `f_v2`.

**Fix.** Processes that had read a file are held to that at the name that a colleague gives it, unless that is a backup's or temporary
(`hub/readers.rs`). Only the guard's record goes along, so this can add a conflict and never remove one.

**Test.** `unloaded::o65_*`.

**Limits.** The record is in memory until the new name is seen, so a restart of the mount just then leaves only the notice. So does a link to a copy,
which is another file.
