# U5: only the saver's own read buys silence

This also ends U6, O138 and O139.

**Showed.** Work was replaced untold whenever some read passed for a load: a thumbnailer of an unlisted name, a script's checksum, an editor's discarded reload, or another SMB client of the same person.
Each earlier fix refined the guess about which reads are a person's, and each had a next counter-example.

**Options.**

| Option | Why not |
|---|---|
| Make these conflicts | `cp` out and back would freeze the file. [O147](O147-writers-in-turn-froze-a-file.md) has what came of such attempts |
| Tell of every replacement alike | A pop-up at every turn is soon ignored, and the true ones with it |
| Drop the comparison of content | A script that hashes the shared file and then copies an outdated edit over it has read only the present version |
| Two strengths of proof | Chosen |

**The rule.** The old proof stays, and still decides verdicts and pop-ups. A proof now also says which loads are second-hand, whether it writes over a colleague's bytes, and which SMB clients made it.
Whatever was silent on less than the saver's own and only load gives `NoticeKind::Superseded`, which a workstation gathers into one line a day.
No earlier entry has those fields, so old logs replay alike. The rule for numbered names has no field, and hangs on the eighth edition.

**Deleted.** `rules/new_clients.rs`, which guessed when a new client was an old one, and the comparison's limit of 4 MiB. The list of previewers stays, as it still decides bases.

**Comparing by block ids.** Ids alone fail the script that showed the fault: its two edits are a hundred lines apart, so all three versions differ in one block and agree in the rest.
So the ids only remove the blocks that all three share, and the lines of the rest are compared. The ids decide alone if the rest is over 8 MiB.
A comparison that failed or ran out of time used to leave the proof standing. It now gives the quiet notice.

**A trap.** Once a user had loaded a version, later opens were trusted to the page cache, and their reads were not seen. An editor that opened a file after a `cat` would have had no load of its own.
So each process's first read of a colleague's version is now watched.

**Cost.** That first read of a colleague's file of up to 1 MiB bypasses the page cache, and writes a row. A larger file that is answered wholly from the cache gives a needless quiet notice.
So does every turn of `cp` or rsync, an editor's reload, and the clearing of a colleague's rotated log.

**Tests.** `own_reads::*` and `leftovers::u6_*` in `drive`, `undoing::tests`, and `discarded::*` and `onlookers::o138_*` end to end.

**Left.** A process that reads the present version alone, and then writes an outdated edit of a file that is compressed as a whole, makes the same calls and the same kind of bytes as an honest edit.

**A reload, a deletion and a slow refill** were silent too, as a proven deletion and a new file. That file is now based on what its process deleted, if the process had had another version, however long ago the deletion was.
Offline the refill already had that base, and the hub passed it over; it now tells wherever the load is second-hand. `sequences::after_a_load_*` had excused 106 such cases, and now excuses none.

For the compressed file, the only further evidence would be to unpack each format.

A Samba with multi-channel off was listed here as silent too. It is not: with no name for a client, each connection is one. A trial with that setting gave the quiet notice for a laptop's stale save over its person's desktop's.
