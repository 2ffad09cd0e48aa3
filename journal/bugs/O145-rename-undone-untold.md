# O145: a late rename was undone, and nobody was told

**Found by** an independent test of saves.

**Showed.** An offline rename vanished if a colleague had moved two files from that name, or had filled the empty file.

**Cause.** The hub returned before its notice if it could not find the version that was seen, or found a placeholder filled.

**Fix.** Both paths tell the sender, by the old name.

**Test.** `o145_a_rename_that_is_undone_is_told`.
