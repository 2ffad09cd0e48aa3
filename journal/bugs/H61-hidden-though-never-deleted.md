# H61: after several restores, a file was hidden that nobody had deleted

**Found by.** The simulator, `crowded` 310193756.

**Seen.** A folder's deletion had been refused. After a restore it succeeded, since a colleague's file in it was not back. After another restore the hub had both, and the deleter's workstation hid the file.

**Cause.** When the hub said that the folder had gone, its files were noted as deleted. The next restore then waited for those deletions.

**Fix.** If the folder had not been listed since the loss, its files go without that note.

**Test.** `restored_faults::retimed::h61_*`, which was seen to fail. It follows the seed's trace; the seed itself takes another course on later rules.

**Cost.** None.
