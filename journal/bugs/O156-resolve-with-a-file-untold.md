# O156: `resolve --keep FILE` replaced unread work untold

**Found by** an independent test of saves.

**Showed.** The author of the current version got no notice, where `--keep mine` gives one.

**Cause.** The command reads that version to have it as its base, and that passed for a load.

**Fix.** Reads by `rushes resolve` count as a previewer's: they set its own base, and prove nothing.

**Test.** `o156_a_file_that_is_kept_over_unread_work_tells_its_author`.

**Left.** The command is known by an executable whose name begins with `rushes`.
