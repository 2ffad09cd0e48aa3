# E10: a snapshot's path gave another project's bytes

**Found by** an independent test of retention and purging.

**Showed.** After two projects swapped names, `.rushes-snapshots` kept the old ones. Any rename gave ENOENT.

**Cause.** Only taking or dropping a snapshot made workstations list that folder again.

**Fix.** So does renaming or deleting a project, or moving a folder between projects.

**Test.** `e10_renaming_or_deleting_a_project_is_news_of_its_snapshots`.
