# O27: the upgrade made a user conflict with their own deletion

**Seen.** A file deleted under 8cbe9d0's hub and saved again during the upgrade was "edited on one workstation and
deleted on another".

**Cause.** That release did not record who had emptied a name, and no record was taken for a colleague.

**Fix.** Without one, the author of the file's deletion counts.

**Tests.** `o27_*` in `crates/ledger/tests/rules/names.rs`.

**Cost.** None. A name that was emptied by a rename still has no author, but a refill there never followed it.

Its script, which upgrades a running studio from a build of 8cbe9d0, passes.
