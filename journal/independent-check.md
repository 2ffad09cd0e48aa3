# An independent check of the promises

The simulator and `lab chaos` were written beside the code, so they can share its blind spots, and
neither cuts real power. [audit/](../audit/README.md) was written from the design and the manual,
without reading the Rust source or its tests. Its README lists each promise, and those it leaves out.

## How it judges

Each save's bytes name the save, and the log holds what its author had last read. So a silent
overwrite is one comparison: the content that a version replaced, against that base. No search over
orders is needed, because the history claims one.

Reservations were the hard part without a shared clock. Grants and versions both carry the hub's
time, but a release carries none. So a recorder extends its reservation just before releasing it,
and the checker counts the hold only up to that extension. The moment between is not checked.

## What was run

| Where | Faults | Runs | Saves | Reads | Reservation grants |
|---|---|---|---|---|---|
| One machine, 9 workstations | Kills, freezes, cuts, wiped disks | 37 of 30 to 60 s | 37,908 | 91,992 | 889 |
| 15 separate virtual machines, 11 workstations | Power cuts, partitions, wrong clocks | 3 of 1 to 2 min | 9,353 | 23,031 | 250 |
| One machine, at commit 4fb2725 | As above | 4 of 45 s | 4,307 | 10,731 | 98 |
| Separate virtual machines, at 4fb2725 | As above | 1 of 2 min | 3,598 | 8,371 | 103 |

The first two rows are of earlier builds. Counts are of calls that succeeded; grants include extensions.

Power cuts dropped unsynced writes: on single workstations, whole offices, the store, all three
replicas at once, and everything at once. One replica's clock was a day fast, at times as leader,
and later a day slow; three workstations' were 3 to 24 hours out. In two runs the store lost
power, a 24 MiB file was committed, its whole office lost power, and the author's disk and another
were erased. The file was read from the other office. The studio was set up by following `docs/setup.md`.

Three bugs planted in a running studio were each caught, by the right check alone. The unit tests
plant more in the records.

## What it found

No save was lost or silently overwritten, no read was mixed or went back, no reservations
overlapped, and no version became unreadable.

One behaviour contradicted the manual. A file created under a reservation, and sent after its end,
lands twice: as version 1, and as a side of a conflict with itself. That is intended, since a side
needs a file to stand beside, and the manual now says so. The check allows exactly that shape.

A power cut between a program's rename-away and its refill leaves the file, with its history, under
the backup's name for everyone, as on a local disk. That happened in real runs, and is a stated limit.

## Where the check was wrong

Each alarm was traced in the records, and the same records were checked again after the correction.

| Alarm | Cause | Now |
|---|---|---|
| A new file replaced a version | A recorder was killed after a rename-away, and its successor refilled the name within two seconds, which is one save | The refill has the interrupted save's base |
| Someone else chose a side inside a reservation | `history` names a chosen side's author. The holder had chosen it, as one user had several workstations | The holder must have logged that resolve |
| A save landed twice | The backup of a side was committed 2 ms before the side | Such a backup is a copy |

One further round gave no verdict: a recorder's last reservation rightly refused a resolve in the
final survey. The survey now waits for it to end, and that seed was run again.

The first version was also too gentle. Saves took a millisecond, so faults hardly ever met one half
done, and random wipes were unlikely to meet a commit that the store lacked. Recorders now pause in
mid-save, and each round tries to commit a large file with the store down before it wipes the author.
That commit happens in most rounds; the report counts it as `render committed`.
