# O159: long names shared the name of a side

**Found by** an independent test of saves.

**Showed.** Two conflicted files with long names that differed only at the end showed one side between them.

**Cause.** The stem was shortened to make room for the note.

**Fix.** The note of a shortened side or recovered save ends in a digest of the whole name.

**Test.** `o159_long_names_that_differ_at_the_end_each_show_their_side`.
