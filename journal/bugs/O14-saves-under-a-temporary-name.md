# O14: saves under a name that looks temporary were dropped at its rename

**Seen.** Of three offline saves of `reel1.temp.wav`, seconds apart, only the last was in any history once the file
was renamed.

**Cause.** Renaming an unsent temporary file withdrew all its saves, however old and whoever had made them. Deleting
one was stricter.

**Fix.** Both ask `is_passing`: an earlier save goes only if it is empty, or the calling program made it within the
last two seconds. Otherwise the file moves with its history.

**Tests.** `o14_*` in `crates/drive/tests/rules/sibling_names.rs`.

**Cost.** A program that syncs its temporary file over more than two seconds offline sends each of those saves, as
it does online.
