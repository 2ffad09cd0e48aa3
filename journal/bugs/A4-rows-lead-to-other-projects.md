# A4: rows left at a name gave out another project's keys

**Seen.** An altered workstation could name a later version of a file that had left for a closed project, revive a deleted
project's folders into one with its name, or be shown a version that a refused move had left at a name.

**Cause.** Rows at a name were followed with no check of the project that they now led into.

**Fix.** A move takes only a version that its sender may see, or that the name really had. A refused move leaves no row
across projects. Work for a deleted project goes into its namesake only from a member of both, and never if the namesake's
own admin chose the name (`ledger/src/apply/rights.rs`).

**Test.** The ledger's `outsiders.rs`: one test for each way, and 30,000 random operations by a guest who is told every id,
none of which may show it new content. All failed before.

**Cost.** After a refused move between projects, a later save at the new name is a new file.
