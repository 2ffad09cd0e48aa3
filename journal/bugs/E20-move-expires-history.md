# E20: a night in another project cost a folder its history

**Found by** a review of the ledger.

**Showed.** Month-old versions expired in the first round after a move to a project that keeps a week.

**Cause.** All history was judged by the file's present project.

**Fix.** The hub records each arrival from another project, whose retention starts a week later.

**Test.** `e20_another_projects_retention_starts_a_week_after_a_move`.
