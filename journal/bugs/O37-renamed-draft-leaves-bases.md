# O37: bases did not go along with a file that was renamed in mid-save

**Seen.** `crowded` seed 81001952. One program was rewriting `x` when another, which had read an older `x`, renamed it over `y`
and saved there. That committed. With no writer it is a conflict. In `calls` 100010223 the rename also took a colleague's
version to the trash for a writer that had loaded an older one, with only a notice.

**Cause.** Such a rename moves only the draft, and deletes the file's last save. That path carried no bases, and judged the
deletion by the renamer alone.

**Fix.** The file's readers go along. One that had its last save stands where the draft does, so it falls behind when the draft
is saved. Any other stays outdated. The deletion is judged by the strictest of the renamer and the draft's writers.

**Test.** `renamed_drafts::o37_*`.

**Not a fault.** In `crowded` 82000636 the renamer had the last save. It may replace what the rename itself might have. The
checker took the version that it had read to have moved, and now allows that one case.
