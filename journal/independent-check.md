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

## The runs at b4bd2a3

**At b4bd2a3 every promise held in every run.** No seed was run twice. The runs were judged without the excuse
that 07b78a9 added meanwhile, for an early backup of a creation that promptly refills a name. It has had a second reader.

| Commit | Where | Runs | Saves | Reads | Saves in trees | Failed |
|---|---|---|---|---|---|---|
| b4bd2a3 | One machine; seeds 31001 to 31011 for 30 s, 32001 to 32007 for 60 s | 18 of each part | 13,815 | 25,664 | 53,612 | None |
| b4bd2a3 | Separate virtual machines; seed 7002 | Each part once, with 5 minutes of `work` | 4,790 | 9,147 | 20,663 | None |
| 2f100ec | One machine, at a load of up to 370; seeds 21001 to 21012 | 12 of each part | 5,731 | 10,110 | 22,248 | None |
| 2f100ec | One machine, slow-heavy; every third seed from 22002 to 22023 | 8 of `work`, for 60 s, and of `cases` | 6,683 | 12,409 | 31,879 | None |

A shorter rehearsal on the separate machines, with a build from between those commits, held too. Five of the
thirteen plants were tried at b4bd2a3, and caught: `ignore-reads`, `forget-queue`, `flip-a-bit` and the two new ones.
Some faults have needed hundreds of rounds, so these runs would probably miss one as rare.

### On separate machines

There were 15 machines of two cores: three replicas, one with two stores over one folder, offices of six and three,
and two spares. One spare first ran the three workstations of `full`, each on a 200 MB ext4 disk. The hub was 15 ms
away and the stores 20. Throughout, three workstations' clocks were 3 to 23 hours out. One replica's was 20 hours
fast, and then a day slow, and it led the hub like that.

- **`work`.** Power cuts dropped unsynced writes on one workstation, most of an office, the other office, the stores,
  all replicas, and everything at once. Workstations, replicas and stores were frozen. Partitions cut an office off,
  split both offices and the hub in two, and went one way in each direction.
- **Destroyed machines.** With the stores' power off, a 24 MiB render was committed, its whole office lost power, and
  the author's machine and another were destroyed. A neighbour read it in 0.3 s with the stores still off, and the
  other office in 4.0 s once they were back. Then the replica with the wrong clock was destroyed. Fresh machines
  replaced all three under load. `admin verify` found none of 32,577 versions unarchived or damaged.
- **`screening`.** Twelve streams on 50 Mbit/s had no failed read through a power cut of all servers, a cut uplink, a
  one-way cut, cut cables, frozen peers, and both stores frozen. One store was also frozen, and later killed, and the
  streams finished from the other. The longest wait was 8.9 s, for outages of up to 8 s.

`admin verify` took five minutes over those versions with the hub 15 ms away, and the machines nearly idle. It seems
to be bound by round trips; that was not looked into.

The rehearsal had two mistakes of its own. Automatic warming had fetched the second take before anyone played it, so
its faults met nothing. And a cap of 16 Mbit/s on 60 kB packets made TCP send about four times the footage, and
reads wait 13 s with no fault at all; at 50 Mbit/s it did not.

### What was added

Scripted cases now cover shared drafts, killed writers, half a new file, held saves, folders that are replaced under
a save, edits against renames and deletions, temporary names, children, and listings sent ahead. After them one
user loses a project.

A late save needs to be closed and not yet at the hub. Cutting a link would disturb the other cases, and could not be
done from a script on separate machines. So the colleague reserves the folder, which holds the save, makes the change,
and releases it.

| Shown to fail by | Cases |
|---|---|
| c1db377, and 8cbe9d0 | A held save whose folder is replaced; a temporary name that another program deletes |
| `no-bases` | Shared drafts with an outdated writer; a child's read |
| `keep-access` | The project that is taken away, and the viewer's writes |
| Doctored records alone | The rest. Each of 82 recorded answers in the new cases was changed in turn, and each was reported |

The shared-draft and half-file cases pass at c1db377 too. So they hold the product to the manual, but do not reach the
rarer forms that the simulator found there. The access check sees only what a mount shows, not what the hub sent it.

## Beyond the five promises

Streams through outages, markers, placeholders, re-renders, shared locks and full disks each allow
different faults, so one load could not judge them all. A failed read is fine under arbitrary faults and
wrong under a short outage. The options were to match each failure to the fault log by time, or to run
parts whose faults are all of a kind. The first needs one clock, so there are four parts.

- **Listings and markers are one check.** Each tree has one writer, so its log gives each name a
  sequence of states, and a walker may only move forward along it. A marker, or a file that says "I have
  synced", moves other names forward. Causality travels through the drive, and no clock is needed.
- **Bases are scripted,** because their outcome depends on who had heard what. Desks hand over by
  syncing and making a folder. Each program is a copy of the interpreter under another name.
- **Pictures** are gradients with grain, made by XOR on big integers, which is quick enough in Python.
  OpenImageIO reads the DPX and the EXR. About 70 MB of them took 25 MB in the bucket.

### What it found

Runs were on one machine of 32 cores at a load of 50 to 370, from 6ea3058 on.

| Fault | Seen | Now |
|---|---|---|
| **A silent overwrite, which 8cbe9d0 did not have.** A slow save moves away a version that it never read, and a third workstation creates the name before the refill is closed. The unread version is no side, goes to the trash with the backup, and its author is not told | Five of 8 slow-heavy rounds (501, 503, 601 to 603); none of 18 ordinary ones | `a_third_desk_creates_the_name_first` showed it every time. Fixed in a2724d5; the case holds at cb84d45, and so do seeds 501 and 503 |
| A read that has waited long succeeds while its machine counts as offline, and the next one, under 2 ms later, fails at once | `screening` seeds 40 and 51, of 12, when one outage ran into another. Three tries with `cat` did not show it | Fixed in 499d004; 15 rounds held after it, those seeds among them |
| A placeholder made with `O_TRUNC`, after a colleague's frame has arrived, is an empty side and freezes the frame | `placeholders_give_way`, every time | The case passes in a build from just after 499d004 |
| A late save follows a slow save's rename into the backup. The conflict brings back the version that it had replaced, and leaves the late save out if a third desk has taken the name | Seed 504, at cb84d45 | `a_late_save_follows_a_slow_one` fails there every time, and holds from 6cd9ba4 |
| A shared `fcntl` lock gets ESTALE on a file that nobody writes, just after the process closed the handle that had its exclusive lock | Seed 502 at 6cd9ba4, and 505 at 19cacd5. Then in one call in a thousand of a loop with no faults: open to write, lock, close; open to read, lock shared, close. 8cbe9d0 does it too | **Not fixed**, and it can fail a round. Nothing is lost. Two loops that saved under the lock did not show it in 18,000 turns |

All eleven plants were caught. At 8cbe9d0 the scripted cases give 57 wrong outcomes.

### Where the check was wrong

| Mistake | Now |
|---|---|
| `history` has a kind `placeholder`, which was taken for a current version: 100 alarms | It is never current. Every workstation's final read still has to match |
| The reels lasted 4.5 s on the uplink, so a harmless first fault could use them up, and the store that was lost was not always in use. Fourteen clean rounds meant little, and one tested no wait at all | The outages that stall everyone come first, on half the rate. The first round after that found the failed read |
| A plant that only left the ballast in place was missed: the cache shrinks and makes room | It goes on filling the disk |
| A disk that was put back was judged by its own log alone. Its copy had an unlink waiting, so its next creation finished that save, and was reported as a silent overwrite | A copy has made the calls before it, and one under way is cut off. Three other rules had the same mistake: early backups, refills from one's own side, and extended reservations |
| A slow save's deleted backup was a deletion side at the name, when a colleague who had read that file saved there (602, 505, and `lab chaos`) | That is edit against delete, and 8cbe9d0 makes the same conflict. The backup's deletion must be in its history, and the refill must come later. A script shows that `--keep mine` keeps the refill |

Two excuses were added for faults that only `lab chaos` makes. A program that closes its file after
ENOSPC has saved a part, and a disk that was put back may show its earlier queue. Each has doctored
records that must still fail. A second reader found the first too wide: a save that was refused at `open`
excused an emptied file. The recorder now logs that it never opened it.

Two runs reported false conflicts in files with one writer. In each, a disk was put back to a copy older
than its own committed saves, read the old state (in one, a missing file) and saved on it, so the conflicts
were real: a new version would have replaced saves that the program had never read. Such a side now passes
only if `losses.json` shows that the current version was saved after the copy, and the side was not made from it.

A third run reported a silent overwrite, where a creation replaced a file's first version, which was empty.
An empty creation gives way to content, so that now passes if its author logged an interrupted creation at
that name; emptying a file is still an edit. That run's records were not kept, so this was judged from the
alarm's text alone, and the interrupted creation is inferred.

### The runs up to 19cacd5

| Commit | Where | Runs | Failed |
|---|---|---|---|
| cb84d45 | One machine | `work`: 12 of 60 s, seeds 501 to 512. `screening`: 12. `full`: 9 | 504, above |
| 6cd9ba4 | One machine | `work`: 12 of 60 s, the same seeds | 502, the ESTALE; 505, a false alarm |
| 713a715 | 14 separate virtual machines | Each part once | None |
| 713a715 | One machine | Each part twice, seeds 801 and 802 | None |
| 19cacd5 | One machine | Each part six times, seeds 901 to 906. `work`: 6 more of 60 s, seeds 501, 502, 504, 505, 912 and 915 | 505, the ESTALE |

A start at 6cd9ba4 is left out: a slip in the harness ended three of its five rounds, and the other two held.

The separate machines were three replicas, one store, offices of six and three at 20 and 40 ms, and a
workstation with a 200 MB ext4 disk. Six minutes of `work` made 5,376 saves, 10,428 reads and 25,661 saves in
trees. Power cuts dropped unsynced writes on single machines, an office, every workstation, all servers and
everything at once. Partitions went both ways and one way. One replica's clock was 20 hours fast and then a day
slow, and three workstations' were 5 to 23 hours out. With the store off, a 24 MiB render was committed, its
office lost power, and two disks were erased. A neighbour read it in 0.3 s, and the other office in 1.5 s once the
store was back.

Twelve streams had no failed read through power cuts of the store and of all servers, a cut uplink and cut
cables. The longest wait was 22.5 s, where outages of 7 and 8 s ran together. With one store, no takeover was tested.

## The runs at 335ab90

**At 335ab90 every promise held in every run**, and the three planted bugs were caught.

| Where | Runs | Saves | Reads |
|---|---|---|---|
| 15 separate virtual machines, with power cuts, partitions, wrong clocks and three machines destroyed; seed 6006 | 1 of 6 minutes | 8,512 | 16,509 |
| One machine; seeds 9001 to 9010 for 60 s, and 26 rounds of 30 s | 36 | 30,842 | 55,960 |
| One machine, slow-heavy (below) | 34 of 60 s | 34,888 | 63,141 |

Two faults that earlier rounds found are **not fixed**, and can still fail a round; neither loses a
save. They are marked under [Faults found](#faults-found). In the run on separate machines a
neighbour read the 24 MiB render in 0.2 s with the store off, and the other office in 3.8 s during its upload.

### On the way there

The first rounds showed that a dozen clean rounds prove little: the commonest fault met one
ordinary round in twenty. So rounds were run in hundreds, many of them **slow-heavy**, with
`edit_slowly` in `recorder.py` weighted 4 instead of 0.5 (21 rounds, of 150 s, had 2). Others last 30 or 60 s.

| Commits | Kind | Runs | Failed | Of those, false alarms | Saves | Reads |
|---|---|---|---|---|---|---|
| 3d20539 | Ordinary | 55 | 0 | | 45,148 | 80,764 |
| 3d20539 | Slow-heavy | 60 | 1 | 0 | 62,620 | 113,314 |
| 3d20539 | Separate machines | 1 | 0 | | 4,905 | 9,268 |
| a852cb0, 09070e7 | Ordinary | 65 | 0 | | 60,277 | 108,171 |
| a852cb0, 09070e7 | Slow-heavy | 233 | 6 | 3 | 240,880 | 436,826 |
| 09070e7 | Separate machines | 1 | 0 | | 9,782 | 18,454 |
| a852cb0 | Separate machines | 1 | 0 | | 6,370 | 12,184 |
| 965c0e4 to b067b82 | Ordinary | 101 | 0 | | 84,928 | 152,573 |
| 965c0e4 to b067b82 | Slow-heavy | 336 | 20 | 4 | 341,155 | 617,263 |
| 23356d0 | Separate machines | 1 | 0 | | 5,733 | 10,893 |
| 991c247, 23356d0 | Ordinary | 112 | 4 | 2, and one with no verdict | 107,655 | 195,620 |
| 991c247 | Slow-heavy | 117 | 12 | 8 | 149,214 | 275,364 |
| 55cb1c2 to 01734de | Ordinary | 71 | 3 | 0 | 89,835 | 166,178 |
| 55cb1c2 | Ordinary, on other hosts | 75 | 9 | 4 | Not counted | |
| 01734de | Slow-heavy | 70 | 30 | 3 | 70,810 | 128,476 |
| 55cb1c2 | Separate machines | 1 | 1 | 0 | 10,004 | 19,097 |

Failures are as the checker of the day judged them. No failed seed was run again. Seeds 5001 and 5501
were started twice by mistake; all four held, and are not in the table. Rounds that were cut short to
make room for a newer build are left out too.

Runs on separate machines had 15 of them, 11 being workstations, and 3 to 7 minutes of load. The faults
were those [below](#earlier-runs). In the runs at 55cb1c2, 09070e7 and 335ab90, the render's author, a
neighbour and a replica were then destroyed, and replaced by fresh machines under load. At 09070e7 the
lock fault below kept the neighbour from reading with the store off. The plants were also caught at
09070e7 and 3d20539.

### Faults found

No save's bytes were lost. Most need a colleague's save that leaves its name empty for over two seconds.

| Fault | Seen | Now |
|---|---|---|
| After a restart, a lookup made while the hub was away left its ENOENT in the kernel. The file stayed missing there, even after `sync` | Seeds 3417 and 20500; then from a script | Fixed in 23356d0 |
| With the store down, a second `flock` after a locked save blocked, even with `LOCK_NB`, and SIGKILL did not end it | No check saw it: a killed recorder took 20 s to die, on separate machines. Then every time from a script, at 55cb1c2 too | The program can now be killed (40c5671). The wait remains, and is a stated limit |
| An invitation made on a machine whose clock is a day slow has already expired | Replacing a destroyed machine | The manual says so (ffe3625) |
| A process read a file that a colleague then renamed to a backup and deleted. Its next save revived the backup, and the name stayed empty | One ordinary round in twenty, and on separate machines | Fixed in 673e643, and two rarer forms in 4cddf70 |
| Deleting that backup became a deletion side of the revived file | 11921, 20451 | Brought in by that fix, and fixed in 4cddf70 |
| A workstation took a revived file for the one that had succeeded it. It could open a conflicted file to write, or got ESTALE for good | 30644, 10945 | Likewise; fixed in b067b82 |
| **A silent overwrite.** A slow refill was judged against an earlier file than the one that it had moved, so a colleague's unread save went to the trash with nobody told | 11149, 11750; later saves landed in the backup in 5545, 11943 | Fixed in 85fe8eb |
| A workstation's queued save followed its file into a colleague's backup, and the name showed older content or nothing | 5543, 11444, 11944, 12249, 30444, 30647, 41721 | Fixed for a queued save, in b6bec09 to 6b71f35 |
| The same, once that save is committed. The renamer never refills the name, a third workstation creates it, and the conflict shows the content before the save | 50543 | Fixed in 3d20539 |
| An unlink and a refill 1.9 s apart, with a colleague's deletion and revival between them, become two sides: a deletion, and then the content | 11143, 11840, 50624, 71200 | **Not fixed**; a stated limit. The later side stands for its author |
| A late creation is discarded by `resolve --keep current`. A later save from one of its sides conflicts, and brings back the last discarded side as the file | 80421 | **Not fixed**; a stated limit |
| A queued save goes to the name's new file, but the slow unlink behind it hits the old one, so the refill conflicts with its own base | 41222, at b067b82 | Not seen since, and not known to be fixed |

### False alarms

Each new excuse has doctored records that must still fail, and had a second reader. The records from
991c247 to 09070e7 were then judged again, and those of real faults still failed.

| Alarm | Cause | Now |
|---|---|---|
| A save landed twice | A killed save's backup was committed 1 ms before the queued version that it copies | The log must show that rename, of the machine's own save (e36a329) |
| A save deleted its file | `resolve --keep current` puts a late creation in the trash. Or a deleted backup came back to its name | The first needs that resolve in the log. The second needs the size that the save moved |
| A save landed twice, or was dropped | A slow save now brings an unread save back as a side. The first rule for that mistook backups for earlier files | The side comes straight after the refill's, and repeats what an earlier file held last |
| A silent overwrite | What was replaced was a restored content that its author had read, or that disk's own save | Only those are excused |
| A read went back | The author of such a side read the file that has the name | Only that author, and that content |
| A partial version | A refill that was killed after a long gap joined someone's conflict | The recorder logs its gap. One round at a852cb0 still fails, as the log then left out a pause |
| A commit inside a reservation | A restored version names its content's author, and the holder's save had caused it | It is charged to the side that comes with it, which also catches an intruder |
| No verdict | A recorder was stopped before it had a signal handler | That exit is accepted |

## Earlier runs

| Commit | Where | Runs | Saves | Reads | Reservation grants |
|---|---|---|---|---|---|
| 85ff8d5 | One machine, 9 workstations; seeds 3001 to 3004 | 4 of 60 s | 5,263 | 11,587 | 121 |
| 85ff8d5 | 15 separate virtual machines, 11 workstations | 1 of 170 s | 3,986 | 8,955 | 94 |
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

### From 2ca900e to b0db01b

**85ff8d5 failed two of its four rounds on one machine**, one on a stated limit and one on a false alarm.
In all, four of the twelve rounds at the last three commits failed. None was run again at its commit,
and the checker was not changed. No save's bytes were lost.

| Commit, seed | Alarm | Cause | Now |
|---|---|---|---|
| 2ca900e, 3003 | Opening a conflicted file to write gave ESTALE | An offline workstation edited a file, deleted it and later created the name, while a colleague deleted and created it too. It could then neither write the file nor resolve it by name until its mount restarted | Fixed in 85ff8d5. A script showed it every time at 212407b, and no longer does |
| 212407b, 3004 | A save deleted its file | The mount was killed and restarted between an unlink and the refill, 1.9 s apart. The hub saw a deletion and a new file, as after a longer gap | Fixed in bd4ea87: [the step waits again](joining-save-styles.md#across-a-crash) |
| 85ff8d5, 3002 | 18 reads went back to older content | The last fault in the next table, for the first time in an ordinary round. A mount was killed after unlinking a save that it had not read. The name was created there 8 s later, during a colleague's slow save, and went back two saves for everyone | It broke whole-reads, and `resolve --keep current` then kept the older content. Fixed in b0db01b, and for a move onto the name in 673e643 |
| 85ff8d5, 3003 | A save landed twice | A killed save left its backup, which was committed 1 ms before the version that it copies. The file's own history has each save once | A false alarm, ended in e36a329 |

Every promise held in the three runs on separate machines. In the one at 85ff8d5 the large file was still
queued when its author's disk was erased, so reading it with the store off was tested there only at the
two earlier commits. All three planted bugs were caught at each of the three commits.

At 851a1ad, which changes only a keeper's answers, four rounds of 60 s on one machine held (seeds 4001 to
4004). But the test command's own round at 85ff8d5 had met the whole-reads fault again, through a save of
a deleted file. Both forms were then fixed: see [joining-save-styles.md](joining-save-styles.md).

## What the earlier runs found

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

## Where the check was wrong earlier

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
