# O82: a glance at a draft undid a load of the file that it was renamed over

**How it showed.** `calls` 300763597. An editor loaded `f`, read a rewrite that it had open, and renamed that over `f`. A colleague saved `f`, and the
editor deleted it unloaded. That was no conflict.

**Found by.** The simulator.

**Cause.** When only a draft moves, `carry_readers` copies its readers' records to the new name, with how little they had read. The guard holds a
deletion only against a program that has had all of the file.

**Fix.** How little was read of the source no longer lowers what counts as a load at the new name, as was so already for a rename that is a save.

**Test.** `renamed_drafts::o82_*`.
