# V3: a folder that left sight and returned stayed stale

**Seen.** A folder was moved to a project that the user may not see, changed, and moved back. It showed its old
files for good.

**Cause.** The feed leaves out other projects, and the listing still counted as followed.

**Fix.** When a folder loses its entry, every listing from it down is stale, and is so again when any of them comes
back into sight.

**Tests.** `v3_*` in `crates/drive/tests/rules/own_view.rs`.

**Cost.** Those folders are listed again at their next use.
