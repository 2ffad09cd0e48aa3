# A10: renames were dropped while access was away

**Seen.** `mv cut approved` and a new `cut` were queued when access was withdrawn. The rename was refused unsaid,
and the held save later replaced the approved cut.

**Cause.** Only saves and new folders were held. Each other rule refused by itself, and its notice needed the access
that was gone.

**Fix.** One check comes before all the rules, and holds any program's change in a project where its sender may not
write. Commands are still refused at once. A save by renaming from a lost project into one that is still open
commits, leaves its source, and says so.

**Tests.** `a10_*` in `crates/drive/tests/rules/lost_access.rs`.

**Cost.** Such changes stay in `rushes status` until access returns.
