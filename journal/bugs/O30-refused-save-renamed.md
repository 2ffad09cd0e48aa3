# O30: a refused save could not be renamed back

**Seen.** `mv` of a `(refused, …)` file was refused again, for ever.

**Cause.** The kept file had the refused operation's id, so the hub answered its rename with the first verdict.

**Fix.** It gets a new id when it is kept.

**Tests.** `o30_*` in `crates/drive/tests/rules/lost_access.rs`.

**Cost.** None.
