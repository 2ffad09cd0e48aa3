# T72: the console's smaller false statements

**Found by** an independent test of the console.

**Showed.** "Look in the trash" dropped the typed name. A pasted path or a long name was refused. A revocation was titled "Problem". A stalled file was "Read on 0 machines".

**Cause.** Each had its own.

**Fix.** Those four are mended.

**Test.** `t68_*` covers the typed name and the path. The rest has no test.

**A restore counted as growth.** Each version added its length. Giving a restored version no bytes would be wrong once the original expired, and searching each history for an equal content would slow every save.
So a restore, a resolve or a snapshot's restore adds one to a row for that file and content, and adds no bytes. Whichever such version expires first takes one from the row, and only the last takes the bytes.

**A week's growth.** A folder that was moved to the top had no samples, and showed "+0 B". A move to or from the top now records that it held nothing as a project. Deleted projects have the column too.

**A withdrawn invitation.** Its person goes if they have no right, no other invitation, and have never had a machine.

**Tests.** `t72_*` in the ledger's `keeping::usage`, where the week's growth is checked against the bytes written.

**Left.** Sizes are in MB, and those of `usage` in MiB. What an earlier release restored still counts twice, until one of the two expires. So does a file that a snapshot's restore brings back as a new file.
