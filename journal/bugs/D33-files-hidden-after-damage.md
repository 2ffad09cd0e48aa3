# D33: after damage to the queue, committed files were missing from a folder

Rank 2. It came with D6's fix, which lets a workstation start on a damaged queue.

**Seen.** With one byte of the log altered, the workstation started and sent its queue. Files that every colleague saw stayed out of
one folder there, online and after `sync`, until the next restart. About one random damage of the log in twenty did it.

**Cause.** The lost commit had the row of the folder's listing, and later ones had its entries. A start gave such entries no names,
and a new listing passes over an entry that it knows unchanged. An old entry that came back could take a newer one's name likewise.

**Fix.** A start gives an entry's folder an incomplete listing if it has none, and forgets the second of two entries at one name.
The next listing then puts the folder right.

**Test.** `restarting::whichever_row_the_disk_loses_*` in the drive's rules.

**Cost.** None.
