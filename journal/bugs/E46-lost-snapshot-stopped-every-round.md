# E46: a snapshot's lost version stopped every round, and could not be given up

**Found by** an independent test of the operator's tools.

**Showed.** Once its file was purged, `admin collect` said only "it does not exist", with or without `--abandon-unreadable`.

**Cause.** Both the naming and the abandoning needed the file's row.

**Fix.** Neither does now. `admin verify` gives its path and snapshot.

**Test.** `purging::verifying::e45_e46_*`.
