# T72: the console's smaller false statements

**Found by** an independent test of the console.

**Showed.** "Look in the trash" dropped the typed name. A pasted path or a long name was refused. A revocation was titled "Problem". A stalled file was "Read on 0 machines".

**Cause.** Each had its own.

**Fix.** Those four are mended.

**Test.** `t68_*` covers the typed name and the path. The rest has no test.

**Left.** Sizes are in MB, and those of `usage` in MiB. A restored file counts as current and as history. A person stays after their invitation is withdrawn.
