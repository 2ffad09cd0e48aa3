# E38: a purge destroyed an unsent copy whose source had been moved

**Found by** an independent test of the core.

**Showed.** A laptop copied a clip between projects and dropped off. The source was moved into a third project, whose purge did not wait. The copy never committed.

**Cause.** A loan named the project that the source was in at the copy.

**Fix.** Until it is narrowed (E40), any loan bars every purge, and nothing new is lent while one is under way.

**Test.** `e38_*`.

**Cost.** A purge also waits for unsent copies that have nothing to do with it. During a purge, copies between projects move their bytes.
