# What happens past a bound

An independent test of release 1 found ten bounds that changed an answer in silence, and listed about twenty more by reading.
The rule since is that a bound may cost time, a conflict, a notice or a clear refusal, and nothing else. The ten are in
[bugs/](bugs), as Y31 to Y38. This page has the others.

## Changed

| Bound | Past it, before | Now | Test |
|---|---|---|---|
| Links followed for a base, 8 | A stale save through a longer chain made no conflict | 40, past which Linux refuses the path | `a_base_follows_as_many_links_as_linux_does` |
| Leads at a name, 256 | The oldest was dropped | It is kept while a process has a base behind it | None |
| Ended reservations, 4,096 | The lowest id went, so a late reply could revive it | The oldest goes, and no grant from before it is taken | None |
| Turns of lock files, 4,096 | The lowest name went, though it might be held | Only those that have ended go | None |
| Emptied SMB streams, 64 | The old value was lost to its rewrite | Only time ends one | None |
| Absences, 65,536 | A slow listing or verdict brought a deleted file back | An answer from before the last one forgotten is asked for again | `remembering::a_slow_listing_*`, `nor_does_*` |
| Steps taken back, 256, and 8 for one operation | A disk that was put back made the step after all | All are kept, and found by name | `remembering::an_old_disk_*` |
| Who emptied a name unloaded, 256 | An owner was not told | The same | None |
| Requests that were given up, 256 | A late one could land | Only leases go unnoted, which the hub puts in order itself | None |
| Changes since a scratch file, 16 | A slow save left its history at the backup's name | Names that start with the file's are searched too | `remembering::a_backup_*` |
| Calls that wait for lock files, 4,096 | One got EEXIST, and its lock had no holder | All are kept | `remembering::any_number_*` |
| Ranges that a writer has met, 4,096 | Writing over a whole file passed for a small edit | Every write counts. A read that does not can only add a notice | `remembering::a_file_is_written_over_*` |
| A handle's threads, 64, its scripts, 16, and jobs, 1,024 | A writer's death went unnoticed | Only those that have ended go | `backlog::tests` |
| A handle's processes, 4,096 | Likewise | All are kept until they close | None |
| A gateway's turns, 4,096 | The next person opened the old version | Further names are locked in 16 more files | `turns::tests` |
| A folder's former places, 16 | A queued save came to a folder with a made-up name | The last place in each folder is kept | `history::a_save_lands_*` |
| Owners on one machine, 2 | A third user's unseen work got a quiet notice | Seen and unseen work are counted apart | `owners::tests` |
| Versions searched for one that is put back, 256 | Nobody was told | Each older group of 256 has a row of prints | `history::putting_back_*` |
| Ids within a deletion, 64 | A file was restored without its fork | Commits within five seconds are one deletion too | `history::a_file_and_its_fork_*` |

**Tried.** Letting any operation carry the oldest steps that were taken back keeps that table small. But the carrier can be held or taken
back itself, while the name's own change commits. Locking a whole folder for a gateway's further names would have put off every open beside a large copy.

**Cost.** A step that is taken back keeps a row until its name changes again. A save over a colleague's loaded version reads one row for each 256 in its history.

## Left as they are

| Bound | Why |
|---|---|
| Flocked and abandoned lock names, 4,096 | A further name counts as a lock file, so it is refused or conflicts |
| Informed shells, 16 | One that is dropped passes its ancestor's base on, which conflicts |
| Renames followed, 16, and evicted folders, a million | A path is not found, which is an error and no wrong content |
| Held versions of a listing, 1,024 | Opening any other holds it first, or fails |
| A colleague's files in `/.rushes-office`, 50,000 | They are asked for again |
| Refused names, 64 | Only a line of `status` is lost |

## Still not exact

- An operation names at most 512 steps that were taken back at its names. The rest go with the next change there.
- A scratch file whose name does not start with its file's, with or without a dot, is looked for only among 16 changes.
- A fork's deletion that is both 64 operations and five seconds from its file's is taken for another.

## The check

`drive`, `programs` and `ledger` read their bounds on what they remember, search or do in a step through `limits::bound`, which a test's thread can lower.
The simulator does with `--max-bound`, and CI runs 40 seeds of each scenario with 2. Two modes of the seeded test of office locks do too.

The first attempt took two bounds from the rows' store, which the ledger does not have. Its `editing` and `crowded` seemed to hang. They were only slow:
unoptimised on a busy machine, a seed of either takes 3.4 s of a thread. With bounds of 2, 40 seeds of each of the five scenarios passed.

Not lowered are the limits of formats and messages, those that refuse a request, the numbers of notices kept, what a comparison reads, salvage's memory,
the guesses of walks, twins, and every bound outside those three crates.
