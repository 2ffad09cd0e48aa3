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

Locks are local while a workstation is offline, and a recorder cannot tell when that is. So exclusion
is judged only on turns that every workstation takes at once after healing. Whether a lock holds
across a fault is not checked.

## What was run

| Commit | Where | Runs | Saves | Reads | Reservation grants |
|---|---|---|---|---|---|
| **85ff8d5** | One machine, 9 workstations; seeds 3001 to 3004 | 4 of 60 s | 5,263 | 11,587 | 121 |
| **85ff8d5** | 15 separate virtual machines, 11 workstations | 1 of 170 s | 3,986 | 8,955 | 94 |
| 2ca900e, 212407b | One machine, 9 workstations; seeds 3001 to 3004 at each | 8 of 60 s | 10,446 | 23,022 | 215 |
| 2ca900e, 212407b | 15 separate virtual machines, 11 workstations | 2 of 155 s | 8,675 | 18,697 | 226 |
| 4db7749 | One machine, 9 workstations; seeds 2001 to 2005 | 5 of 60 s | 6,949 | 15,211 | 152 |
| 4db7749 | 15 separate virtual machines, 11 workstations | 2 of 150 to 170 s | 6,494 | 14,078 | 144 |
| 6657c77 | One machine, 9 workstations; seeds 1001 to 1008 | 8 of 60 s | 10,977 | 23,957 | 237 |
| 6657c77 | 15 separate virtual machines, 11 workstations | 3 of 150 s | 11,266 | 24,605 | 272 |
| 6657c77 | One machine, with eight times the slow saves | 4 of 60 to 90 s | 4,720 | 10,206 | 100 |
| e381fed to 2b468e1 | One machine | 37 of 30 to 60 s | 43,191 | 94,339 | 944 |
| e381fed, dcb7315 | Separate virtual machines | 2 of 150 s | 7,237 | 15,532 | 151 |
| Up to 4fb2725, with a laxer check | One machine | 41 of 30 to 60 s | 42,215 | 102,723 | 987 |
| Up to 4fb2725, with a laxer check | Separate virtual machines | 4 of 1 to 2 min | 12,951 | 31,402 | 353 |

Counts are of calls that succeeded; grants include extensions. The two rows for 4db7749 include 466 saves
over 8 MiB, 1,247 locks taken, 875 folder moves, 303 folder deletions, 31 slow refills that became
new files and 18 late creations. **Every promise held in every run at 4db7749 and at 6657c77.** No seed
was run twice there. Two rounds at 6657c77 were judged twice, after the last correction in the table below.

On one machine the faults are kills, freezes, cuts and wiped disks. On separate machines, power cuts
dropped unsynced writes under load: on single workstations, whole offices, the store, all three
replicas at once, and everything at once. Partitions went both ways and one way. One replica's clock
was a day fast, and in three runs later a day slow; three workstations' were 3 to 24 hours out. Links
were slowed, so that large saves would still be uploading when the power went. In three of the five runs
at 4db7749 and 6657c77 the store lost power, a 24 MiB file was committed, its whole office lost power, and the author's disk
and another were erased. A neighbour read the file with the store still off, and the other office read
it during the upload, in 8 to 10 s.

Three bugs planted in a running studio at 6657c77 were each caught by the right check. The unit
tests plant more in the records. Release 0.1.0 fails the check, on the first two faults below.

### The last runs

**85ff8d5 failed two of its four rounds on one machine**, one on a stated limit and one on a false alarm.
In all, four of the twelve rounds at the last three commits failed. None was run again at its commit,
and the checker was not changed. No save's bytes were lost.

| Commit, seed | Alarm | Cause | Now |
|---|---|---|---|
| 2ca900e, 3003 | Opening a conflicted file to write gave ESTALE | An offline workstation edited a file, deleted it and later created the name, while a colleague deleted and created it too. It could then neither write the file nor resolve it by name until its mount restarted | Fixed in 85ff8d5. A script showed it every time at 212407b, and no longer does |
| 212407b, 3004 | A save deleted its file | The mount was killed and restarted between an unlink and the refill, 1.9 s apart. The hub saw a deletion and a new file, as after a longer gap | Fixed in bd4ea87: [the step waits again](joining-save-styles.md#across-a-crash) |
| 85ff8d5, 3002 | 18 reads went back to older content | The last fault in the next table, for the first time in an ordinary round. A mount was killed after unlinking a save that it had not read. The name was created there 8 s later, during a colleague's slow save, and went back two saves for everyone | It broke whole-reads, and `resolve --keep current` then kept the older content. Fixed in b0db01b, and for a move onto the name in 673e643 |
| 85ff8d5, 3003 | A save landed twice | A killed save left its backup, which was committed 1 ms before the version that it copies. The file's own history has each save once | A false alarm, going by the records. The checker still raises it |

Every promise held in the three runs on separate machines. In the one at 85ff8d5 the large file was still
queued when its author's disk was erased, so reading it with the store off was tested there only at the
two earlier commits. All three planted bugs were caught at each of the three commits.

At 851a1ad, which changes only a keeper's answers, four rounds of 60 s on one machine held (seeds 4001 to
4004). But the test command's own round at 85ff8d5 had met the whole-reads fault again, through a save of
a deleted file. Both forms were then fixed: see [joining-save-styles.md](joining-save-styles.md).

## What it found

No save's bytes were lost, no read was mixed, no reservations overlapped, and no version became
unreadable. Three of the four faults need a save that leaves its name empty for over two seconds,
which the first workload did only by accident.

| Fault | Seen | Now |
|---|---|---|
| A file created under a reservation and sent late was version 1 as well as a side. The first check was relaxed to allow it, which was a mistake | Always | Only a side (0845c8d). Every round makes one |
| A colleague's save followed a slow save's rename into the backup. The name had no conflict, and the colleague could read an older save of their own there | 3 of 8 rounds, and on separate machines | It is a side at the name (f6d5d38) |
| A slow save lost its rename to a colleague's save, and then deleted its backup. That became a deletion of the file itself, so `resolve --keep mine` deleted it for everyone | Once, with eight times the slow saves | The deletion is withdrawn (6657c77) |
| A process moves away a file that holds a save that it has not read. A colleague makes a new file there, and later moves that away too. When the process then creates the name, the conflict shows the first file's content, older than what the colleague had saved there | In a planted round; then every time, from a script with no plant; once in an ordinary round | The conflict shows what the name last showed (b0db01b), and the unread save is a side of it (673e643) |

The last two were not caught by a check that was meant for them. One lay beside a false alarm in the
same history, and has its own check now. The other was a stray alarm in a round whose plant should
have broken a different promise.

One more corner was not judged at first. If a third workstation created the name during a slow save, that
save conflicted with the new file only. A colleague's save that it had moved away unread stayed in the backup,
and went to the trash with it (seed 1006). Since 673e643 it is a side: see [slow-saves.md](slow-saves.md).

A power cut between a program's rename-away and its refill leaves the file, with its history, under
the backup's name for everyone, as on a local disk. That happened in real runs, and is a stated limit.

## Where the check was wrong

Each alarm was traced in the records, and the same records were checked again after the correction.

| Alarm | Cause | Now |
|---|---|---|
| A new file replaced a version | A recorder was killed after a rename-away, and its successor refilled the name within two seconds, which is one save | The refill has the interrupted save's base |
| Someone else chose a side inside a reservation | `history` names a chosen side's author. The holder had chosen it, as one user had several workstations | The holder must have logged that resolve |
| A save landed twice | The backup of a side was committed 2 ms before the side | Such a backup is a copy |
| A partial version | A killed recorder's new file, in a folder that had since moved, or at a name that it had left empty for two seconds | Both are new files |
| A save went back | A deletion and the next file at its name were in one batch, at one time | Files are ordered by birth. That alone also hid the second fault above, so it got its own check |
| A file was missing | Someone had resolved a conflict by choosing the deletion | That empties the name |
| A false conflict, in two rounds at 6657c77 | An edit of a deleted file is listed as saved, and opens a conflict too, which the next save joins | Only that edit may be followed by such a side, its author's, until a log shows it resolved |

Review found two of these corrections looser than they needed to be. One excused any partial version
after a restore, and now excuses only the side committed with it. The other excused a false conflict
even after a resolve. Keeping the current content adds no version, so the resolver's next commit dates
it; a resolve that cannot be dated so still excuses the side. Four doctored records that the looser
checks passed now fail (871d954). The runs at 4db7749 were judged by the stricter ones, and so, again,
were the three at 6657c77 on separate machines and seed 1006.

In one run at 4db7749 a recorder did not stop when told, after the faults. It was waiting for a lock of
its own, between calls: its signal handler set a `threading.Event` that it was waiting on, and a
six-line script hangs in the same way. It was killed, with three held reads unfinished, and the run was
finished and judged as usual. The handler now sets a flag (c7fd606).

One further round gave no verdict: a recorder's last reservation rightly refused a resolve in the
final survey. The survey now waits for it to end, and that seed was run again.

The first version was also too gentle. Saves took a millisecond, so faults hardly ever met one half
done, and random wipes were unlikely to meet a commit that the store lacked. Recorders now pause in
mid-save, and each round tries to commit a large file with the store down before it wipes the author.
That commit happens in most rounds; the report counts it as `render committed`.
