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

## After every kind of restore

**Found by** an independent test of release 1, in a browser.

| Showed | Fix |
|---|---|
| A snapshot's restore counted as growth, if its file had been deleted under another name or in an earlier folder | That file comes back itself ([Y42](Z41-restores-and-markers-recordings-renames.md)) |
| So it did over another file, and so did "Keep all" | The new version takes the old one's bytes over, if no file shows that and both are in one project (`count_elsewhere`) |
| A project that was restored into its namesake grew by its whole size | A project's week includes that of the deleted namesakes that it has emptied |
| That project had lost its members and its quota, untold | The page says so |
| A folder that was made again had "Trash 0 B" | Its page and `usage` add the deleted folders that had its path |
| An unlimited invitation admitted "4,294,967,293 workstations" | It says "any number", and whether they are ephemeral |

**Tests.** `console::restoring::t72_*`, in a browser, and `t72_a_side_*` and `y42_t72_*` in the ledger, whose recount now allows for bytes that were taken over. The invitation has none.

**Left.** Two files that were swapped count one of their contents twice when a snapshot is restored. If the file that took the bytes over expires first, they count nowhere until the original does.
Two deleted generations of a folder look alike in the trash.
