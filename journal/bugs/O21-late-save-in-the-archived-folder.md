# O21: a late save changed the folder that was put aside

**Seen.** After a colleague's `mv cut old; mv new cut`, a late save of `cut/index` changed `old/index` untold, if
its workstation had renamed any folder above.

**Cause.** A save carries its folder's path so that it can be judged there, but carried none while a move above it
was queued.

**Fix.** The path now starts at the nearest folder whose move is queued, which is found by id.

**Tests.** `o21_*` in `crates/drive/tests/rules/racing_names.rs`.

**Cost.** `Submission::path_from`.
