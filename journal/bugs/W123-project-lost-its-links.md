# W123: a project lost `--links copy`

**Showed.** After a restore from the trash. A `chmod` of the project's folder lost it too. Letter case is part of the project's id, and was never lost.

**Cause.** The setting was written to the folder's entry and not to its history, from which both take the attributes.

**Fix.** It is written to both. A restore keeps the latest choice, whichever version it brings back.

**Test.** `projects::w123_*` in the ledger's rules.
