# Y33: Many readers of a file froze its mount, whose locks then got second holders

**Found by** an independent test of release 1.

**How it showed.** A hundred tasks read a folder of 1,000 files, or 20,000 short tasks read one file, and a colleague saved
again. The readers' mount stood still for up to 62 s. Its leases lapsed, and a held `flock` was given to the colleague.

**Cause.** Past 64 readers, a name's records get rows of their own. Each colleague's save read those rows for the whole
folder, put them in one list that was searched for each record, and wrote them all back, under the drive's lock. Ended
readers were forgotten only hourly.

**Fix.**

- News of a file, and a rename here, go only to the name's own row. That remembers the last event of each kind, and a
  record is told when it is next used (`programs/src/state/bases/spilled.rs`). One function serves both cases. What the row
  cannot remember errs towards a conflict.
- What must really copy every record, as a colleague's rename does, reads only that name's rows, 64 at a time.
- A thousand new rows start a pruning at once, so such a copy is of about as many records as there are live readers.
- Whatever else may stop the drive, a lease that is ten seconds old is renewed by a thread with its own connection
  (`workstation/src/submit/renewing.rs`). So a mount that is stuck but running keeps its locks.

**Test.** `scale::bounds::y33_*`. The first failed without the fix. The second compares an editor among 150 readers with
one alone, and passed before too. The renewing thread has only a unit test of what it remembers. By hand, with a holder's data
disk frozen for 45 s, release 1 gave a colleague the lock after 20 s, and this release never did. In the independent test's
scripts, the longest read fell from up to 62 s to 0.1 s.

**Tried.** Scanning only the name's rows, as first proposed, leaves each save a cost for each reader.

**Cost.** A reader with its own row stays behind if its own side of a conflict is chosen, so it may conflict once more.
A colleague's rename or folder swap still takes time in proportion to that name's readers.

## At ten times the size

These are single runs of an optimised build on an overloaded machine, in processor seconds of the readers' mount.

| Readers | Their reads | A colleague's saves | A colleague's renames | Most memory | Longest read meanwhile |
|---|---|---|---|---|---|
| 20,000 that have ended, of one file | 33.7 | 0.2 for 60 | 0.1 | 84 MiB | 0.01 s |
| 200,000 | 341 | 0.2 | 0.1 | 95 MiB | 0.06 s |
| 100 that are running, of 1,000 files | 50.1 | 1.6 for 1,000 | 1.6 for 1,000 | 271 MiB | 0.82 s |

With 1,000 running readers, the reads had not ended after 23 minutes, so that is not measured.

**Left.** A rename copies about 100 records in 1.6 ms, under the drive's lock. Leaving them at the old name, with a pointer from the new, would put a
second lookup into every use of a base. That was not tried. An unlink or a rename also looks at each lock's holders, and a renewal at each lock.
