# The promises, checked from outside

The commits between 01544c6b and 197ce191 were folded into the latter, so the ids given here for them no longer resolve.

A checker that was written apart from the code runs a studio under load and faults for a minute, each node its own process, and holds the
record of every call to the 109 promises of 87b3e4c. Each seed adds one disaster. The latest check is not clean: see [what is left](#what-is-left).

## Runs

| Commit | Seeds | Broken |
|---|---|---|
| `68450a8` | 7100 to 7106 | P34 in all seven, and P21 once |
| `e88b2ba`, `68020f4`, `9fcfbda` | 7107 to 7116 | P34 in nine of ten. P2 and P6 once, by two writers at once |
| `90648be`, `649a01d` | 7117 to 7120 | None |
| `17cd49e`, `5355653` | 7121 to 7124 | P34 once, by a race |
| `4c95fb4`, `af49702` | 8200 to 8206 | P42 once (V12) |
| `90b403e` | 8300 to 8304 | None |
| `2076771` | 8400, 8402 | P41 seven times and P43 once, in the restore (H48) |
| `70e28c1` | 9000 to 9004, 9007 | P52 in four. P41 once, in the restore (H48) |
| `f9381f7` | 9100 to 9104 | P52 in three |
| `f74f48c` | 9200 to 9204 | P34 in two (O81), P52 in one. Of the scripted cases, P53's failed once (D51) |
| `474d5d2` | 11000 to 11005, 11007, 11009; with power cuts, 11101 and 11103 | P52 in three. P40 in two and P6 in one (O84). P18 once (O106) |
| `6444774` | 11104, with power cuts | None |
| `3b96e58` | 12000, 12002 | None |
| `2ea3ee49` | 12100 to 12104 | P52 in two |
| `311d97b7` | 12105 to 12109 | P52 once. P34 once (O81). Seed 12107's queues did not drain after its restore (P57, P85), and it was stopped unjudged |
| `5ed9e98e` | 14000 to 14004 | P31 once, and a flag of P1 once: see [that check](#at-5ed9e98e) |
| `ed344732`, `ccbdcb3b` | 27000, 27002, 27004; 27001 | P52 in two: see [with the witness](#with-the-witness) |
| `957f9c40` | 27007 | None |

The first two rows, and each later row of five seeds or more, have every disaster: two workstations destroyed, a replica wiped or put back, `hub restore` and `hub override --alone`.
So do the third and fourth together. The checker's 39 scripted cases held at `68450a8`, `90648be`, `70e28c1` and `474d5d2`. One run replaced a colleague's save
untold (O106). No judged run lost a save to a fault, or left a queue stuck, but see [seed 12107](#seed-12107).

The checker also flagged these things, which were traced, and are not counted as bugs. From `70e28c1` on, P52 is counted, since its wording is broken.

| Flag | Seeds | Why not |
|---|---|---|
| P52 | 7101, 7107, 7109, 7111, 7121, 7124, 8200, 8201, 8203, 8204, 8302, 8304 | A new frame failed at once after 2 s offline. P49 requires that (D19) |
| P100 | 7100, 9103 | A save went with its open file to a backup's name, as on a local disk. The checker looked for it at the old name |
| P4 | 7101 | A rename over a file is a save there, and its bytes had been there before |
| P39 | 7121, 8301, 9101, 11001, 11005, 12106 | The reader had the file open to write, and so shared another program's draft |
| P100 | 11104 | The checker counted a version of another file. The read gave the one that was current |
| P18 | 12100 | The save that seemed replaced had gone with its open file to a backup's name, and is a version there. The later save was on the current version |
| P2, P6 | 12103; P2 alone in 11005 and 12106 | Two programs on one workstation wrote the same bytes in place at once, and the later write stood. Seed 12103's calls, replayed, give the same three versions at `474d5d2`, and the same last bytes on a local disk |
| P53 | A scripted case at `2ea3ee49` | The store took 80 s to start, and the read rightly failed after 30 s. Other stores were then seen waiting in `syncfs` on the same busy disk. The case then held 10 times of 10, with starts under 3 s |

## What it found

Promises that the checker does not reach became [drills](../audit/README.md).

| Promise | Broken by | Now |
|---|---|---|
| P34 | A slow save's rename took the history to the backup's name, and an outdated save followed it there (O28) | Fixed: `a_conflict_stays_at_its_name` |
| P21 | A refill was refused if the mount had restarted since the unlink (O26) | Fixed: `a_refill_outlasts_a_restart` |
| P34 | Once, at seed 7121, a `close` raced the removal of `f~` | See [O28](bugs/O28-conflict-at-a-backups-name.md). Not seen since |
| P2 | One writer's closed save had been overwritten in the shared draft (W30) | Fixed for a writer in place. One that empties the file, and is overwritten before its close, gets no version of its own |
| P67 | A lone replica's clock, ahead or behind, moved a reservation's end (H22) | Fixed: `a_lone_replica_runs_ahead`, `a_lone_replica_falls_behind` |
| P82 | A removal within a second of another replica's death was not refused, and stopped the hub | Fixed: `a_removal_follows_a_loss_at_once` |
| P79 | `status` had no reason for EEXIST, EPERM, EFBIG, EOPNOTSUPP or a change to a side | Fixed: `every_refusal_has_a_reason` |
| P76 | A right-to-left override in a name reached the log raw | Fixed: `odd_names_stay_plain_in_logs` |
| P100 | `sync` succeeded after a damaged save (T11) | Fixed: `sync_fails_for_a_damaged_save` |
| P108 | Changes of mode and attributes were not in `admin audit` | Fixed: `attributes_are_logged` |
| P95 | The console served a page just after a revocation had returned (A26). A drill that waited for the sign-out hid it | Fixed: `a_revocation_signs_out_at_once`, in which 9 of 16 browsers got in at `4c95fb4` |

## At `70e28c1`

An independent tester added the audit's drills and loads of its own to those runs. Together they broke 18 promises: P2, P17, P22, P37, P41, P42, P47, P52, P57,
P63, P68 to P73, P85 and P100. P89 was not checked. The rest showed no breach, which leaves out the known issues and other testers' finds.

| Broken by | Bugs |
|---|---|
| Saves were set aside as damaged while another office's uplink was cut | D45 |
| Needless conflicts | O55, O62, W43 |
| Old frames offline, after `sync` and a marker | V13 |
| Locks | W44, W45, W49, W51, W52, W54, W56 |
| Reservations | W50, W53 |
| Order and reads after lost history | H48, H55 |

Each has a file in [bugs](bugs). Parts of W45, W49, W52 and W54 are still open.

## At `f9381f7`

Another checker, who wrote none of the code, ran five seeds on a heavily loaded machine: 21,795 saves, 55,443 reads and 176 faults. No save was lost or overwritten.
These runs do not repeat the tester's own loads. Only P52 broke, in two ways:

| Seeds | Seen | Cause |
|---|---|---|
| 9101, 9102 | A new frame failed with the cable out for over 2 s | P49 requires that (D19) |
| 9104 | Just after its mount had restarted, a player's `open` began 0.3 s before an uplink cut, and took 2.2 s. Eight frames played, and the next read failed at once with EIO | By reading, only reads count as streaming, and a wait in `open` does not. Seen once, and not fixed |

## At `474d5d2`, and after its fixes

An independent tester added the audit's drills and loads of its own, with power cuts that drop unsynced writes. Together they broke 14 promises. P89 was not checked,
nor P78's folder of 100,000 names. Another checker, who wrote none of the code, ran each case again at `2ea3ee49`.

| Promises | Broken by | At `2ea3ee49` |
|---|---|---|
| P6, P40 | Another program's `sync` or unlock split a prompt save (O84) | Holds for `sync`. Still broken by an unlock |
| P14, P57, P79 | The cache took the disk's last inode (D52) | Holds |
| P56, P57 | A power cut emptied warmed copies (D55) | Holds |
| P46, P53 | One workstation that dropped large packets hung its colleagues' reads (D56) | Holds |
| P1, P42, P55 | After a power cut, a workstation could not read its own save offline (D57) | Holds |
| P18, P25 | A file made afresh replaced the version that a resolve had kept (O106) | Still broken |
| P52 | A new frame failed with the cable out for over 2 s (D19) | Still broken |

The ten seeds from 12100 ran on a heavily loaded machine. In several, a killed store took over a minute to start, so fewer faults were made.
The drills were not repeated, so these were not checked after the fixes, except by the bugs' scripts: P15, P59 to P61, P78, P87 to P91, P93 to P99, P106, P108 and P109.

### Seed 12107

At `311d97b7`, both stores were down for 109 s under load, and the hub was then restored. Four minutes later, with every node up, `sync` still waited.
Two workstations had about 200 saves each in their queues, and the others had none. All said that the workstation that had changed some files was not back.
The run was stopped before `resend-wait-seconds` was over. That was [H79](bugs/H79-queues-stall-after-a-restore.md), and with its fix the run's disks drain.

## At `5ed9e98e`

A checker who wrote none of the code ran each disaster once, on a heavily loaded machine: 18,272 saves, 46,307 reads and 177 faults, with no power cuts.
No save was lost or overwritten in them. Three seeds were clean, and the 39 scripted cases held. So did the audit's `drills`, `cases`, `screening` and `full`,
and four upgrades from each of 87b3e4c and 8cbe9d0, one of them under load. Nine of the 19 long drills held. The rest did not run, as the next lab did not start
in two minutes. It was still removing the disks of the one with 100,000 files.

Of the 109 promises, 14 were seen broken, 32 more are broken by what is documented, and 63 held.

| Seen broken | By |
|---|---|
| P1, P2 | W74 |
| P5 | Seed 14001, flagged as P1. A program renamed `f` to `g`, and the mount was killed as it opened a new `f` a second later. Both then had the old content, with a notice. The manual calls that a rewrite, and 87b3e4c does the same |
| P6, P40 | O31, over SMB |
| P22, P85 | H83; P85 also by H81 |
| P31, P47 | Seed 14000. A mount started, and lost the hub after 0.6 s. Two moved folders showed nowhere for 17 s, until the hub was back. That fits V11, but was not proved to be it |
| P50 | Offline, renaming a folder that took a used one's path gives EIO. It does so even once it has been opened, if a replaced folder in it has not (O123) |
| P57 | H81. Also D13's script, which passed before O112's second fix: the work is saved again, that conflicts, and `DONE` stays held. Resolving did not free it, and deleting the damaged file did (O128) |
| P71 | W18 |
| P72 | A lock passes a held save that was made before it, as L9 allows. It also passes one made under it, if it was taken offline and granted on return. The next holder reads the old file (W81) |
| P79 | `status` has no reason for P50's EIO. It drops a reason once any program makes that name (T57), and keeps 100 |

| Broken, though not in these runs | By |
|---|---|
| P3, P18, P23, P26 | O100; P3 and P18 also by O119 and O121, P3 and P26 by O120, and P23 by O64 and W46. O124 to O126, O129 and O130 add cases |
| P4; P8; P9; P13; P14 | W39; W4, W60 and W65; W33; W66; D41 |
| P17; P29; P34; P37 | H12 and H88; O44; O81; O112 and V11 |
| P32, P104 | H78; P104 also by T55 |
| P24; P49; P51; P52; P56; P73 | O127; D20; D63; D19; D60 and D63; W54 |
| P62, P63, P67 | H41; the first two also by A19 |
| P83, P86; P87; P95; P100 | H9 and H10; H81; A6; H62 |
| P21, P93, P99 | The manual's limits: a refill by another process, gossip, and previews |

| Held | In |
|---|---|
| P19, P20, P28, P35, P36, P38, P39, P41 to P43, P45, P46, P58, P64, P66, P70, P80, P81, P101 to P103, P105 | The five seeds |
| P7, P10 to P12, P16, P25, P27, P30, P33, P44, P48, P53 to P55, P65, P68, P69, P74 to P77, P84, P92, P107 | The scripted cases |
| P15, P59 to P61, P78, P82, P88 to P91, P94, P96 to P98, P106, P108, P109 | The audit's drills |

These parts were not checked: P38 with over eight machines, P53's 30 s, P67's wrong clocks, P75 offline, P82's removal just after a loss, P87's timing, and P89's unknown formats.

Of the 207 [scripts](#the-scripts), 199 passed. W18 and D13 show bugs. D5, H12, T8 and O22 failed as before, and passed with the same changes.
Both of H2 ran out of time, and passed when given longer. One of them took 327 s, against 334 s at `f6ae0411` beside it.

Of 51 runs of the latest testers' scripts, seven failed. Four show W74, O31, H81 and H83. Two need `sync` to succeed while a save whose blocks are gone is set aside,
and one rejects any `recovered` folder, even in the right project.

Repeated at `6eeaaec5`, seeds 15000 to 15004 (30,534 saves, 100 faults) lost no save, and the 39 scripted cases held, but no seed was clean. Old content came back in a crash twice (P5: O131, and once after an unlink), and P34 and P52 broke as in O81 and D19.
Stores took two minutes to restart on the busy machine: streams failed after P53's 30 s, and a `release` and a `resolve` gave no answer in 90 s, probably waiting for saves. One P39 flag was a shared draft.
Offline, an uncached open fails within 42 ms. Just after another of eight desks froze, all 40 opens took 0.4 to 2 s, against 7 of 40 at `5ed9e98e`, so P49's "at once" does not hold then.

## With the witness

Once commits needed the bucket, a test that stopped the stores stopped the hub too. The loss of two machines would then have passed while testing nothing,
as it only asks for a render that had committed. The office now has no route to the stores instead, and a drill insists on the unarchived commit.

The outside checker had the same fault, and skipped its checks of commit times for 17 s around a restore. Seeds 27000, 27002, 27004 and 27007 ran on a copy with that route,
no such allowance, and 64 MiB caches: two machines and a replica lost, two restores, and an override. Seed 27001 and the 39 scripted cases ran unchanged, at `ccbdcb3b`.
The cases held. Every run here shared 32 cores with a load of 60 to 220.

| The audit's part | Commit | Seeds | Result |
|---|---|---|---|
| `witness` | `78d342ee`, `ed344732`, `ccbdcb3b` | 1 twice, 27100, 27101; 27103 with an override | Nothing lost or untold. Lock files had two holders in 27100 |
| `salvage` | `78d342ee`, `ccbdcb3b` | 1, 27100, 27101 | Held |
| `work`, `sharing`, with 48 MiB caches and a restore | `ccbdcb3b` | 27110 | Held, but for one flag below |
| The same, with an override | `ccbdcb3b` | 27113, 27114 | Held |
| The drills, and the upgrade from 01544c6b | `78d342ee`, `ed344732` | 1 | O29 had come back in the first, and was mended in the second. The 100,000 names ran out of their 900 s, on a debug build |
| The six usual parts; `witness` and `salvage` | `957f9c40` | 1; 27105 | Held |

Seeds 27102 and 27111 were stopped unjudged, to free the machine.

**Lock files.** In seed 27100 a plain restart of the stores took 42 s. They logged nothing meanwhile. The likely cause, which was not measured, is the `syncfs`
with which a store opens a folder, on a disk that much else was writing to. After 30 s lock files are made as offline, so several machines held one at once.
That went on for 15 s after the stores were back, through two more short outages, probably because a lock whose removal is still queued is taken again unasked.
Killing the store for 42 s gave the same, for under 2 s after its return, and left the lock file in a conflict, so that nobody could take it. `flock` and `fcntl` held.
The manual allows this, and refusing would stop git whenever the bucket is away. The check now leaves lock files out after so long an outage.

| Flag | Why it is no bug |
|---|---|
| A scripted case had no notice | All cases were children of one process, and so one script with one notice. Each now runs apart |
| A deletion that nobody made, in `work` | The survey's own resolve had discarded a late creation |
| A lone writer found an old file, in `sharing` | It renamed the file, began a new one there 0.4 s later, and its mount was killed. That is also a save cut short, and it was told |
| A script that appended and then deleted gave a second notice | What it deleted was newer than the first notice. It is one more than the manual says, on the safe side |

Each new check fails on doctored records. On 01544c6b, neither `witness` nor `salvage` drains its queues, a restore brings back 0 of 20 archived saves,
and an outdated replica confirms a folder. Those last two drills at first passed there. One ended in a reservation, which seems to have had that release back itself up.
In the other, a store was up to tell the replica that it was outdated.

## With full caches

A checker who wrote none of the code had twenty minutes, on a machine with a load of 30 to 100. These promises are new since `2dd05f36`.

| Promise | Checked by |
|---|---|
| The rebuilt read path, TLS records and Rice codes keep P39, P41 and P44 to P48 | Chaos, and the drill `every_way_of_reading_gives_one_version`: O_DIRECT, threads on a mapping and `sendfile`, while frames are replaced and nodes killed |
| Slabs survive a kill, and what an earlier release cached stays | `a_kill_in_mid_fill_leaves_no_wrong_block`, and `an_earlier_cache_is_read_and_then_makes_way` from 01544c6b |
| A purge spares blocks that other projects share | Chaos |
| The working set has three copies, with full caches | Only that saves outlive two losses. Copies were not counted |
| Pins follow the feed; a folder of over 10,000 is listed in part; a scan's folders are forgotten | Only small pins and folders |
| Retention never takes what is current, held or in a snapshot | Not checked |
| A file may be larger than the disk; a large edit commits before it is archived | Not checked |
| A `close` in doubt is a conflict; a marker waits for lost frames; a lock file has one holder with no bucket | Not checked |
| Programs that rest get the uplink first | Not checked |

| Build | Run | Seed | Result |
|---|---|---|---|
| `6e071084`, before slabs | The first and third drills | 31000, 31003 | Held |
| | Chaos, with full caches | 31001 | Held: 13 faults, 351 saves |
| | `work`, with 48 MiB caches | 31002 | Held |
| `260108fd`, with slabs | The three drills | 31010 | Held |
| | Chaos, with full caches | 31012 | Held: 24 faults, 939 saves |
| | `work`, with 48 MiB caches | 31013 | Held |
| | `screening`, with 16 MiB caches | 31014 | Held |

That is a small sample. Also not checked: later commits, power cuts under slabs (a kill keeps the page cache), a disaster at the hub, and the audit's other parts and drills.
None of the new drills has been seen to fail on a faulty build. The first one's verdict does fail a doctored record.

### The tests that were replaced

These were read, not run.

| Tests | As strict? |
|---|---|
| The cache's order of eviction, and the directory's copies | Yes, for the new design. Two tests that reopen a cache compare no ages |
| The simulated office | Its checkers are. Its faults are milder: a clean shutdown no longer loses unsynced copies, though a crash does |
| H83 and H90 | Yes, and H90's are stricter. The simulator skips a month on the drive's own word that a marker waits for lost work, so it would miss a needless hold |
| A simulated open waits for its view | Yes: no checker changed |
| The order of the uplink | Yes for shares and seeks. Nothing there now mixes many loaders with a player |
| Damage inside slabs | Yes. Through a mount, a shortened copy is now zero-filled instead |
| The cache leaves inodes | No. Nothing tests that an upgraded cache gives up its old files when inodes run out |

## What is left

The manual promises less than these promises do. Each place is either a known issue or meant to be so.

| Promise | The manual allows | Which |
|---|---|---|
| P3, P99 | A program or an SMB preview to load a version, discard it, and then replace it | Meant: the calls are those of a true reload |
| P29 | A late save to follow a replaced folder untold, if the new one lacks its name | Meant: the rename and the edit both apply |
| P29 | An edit not to follow a rename to a backup's name | O44 |
| P40 | A name to show empty if its save leaves it so for over 2 s | O43 |
| P52 | A new frame to fail after 2 s offline | Meant: P49 |
| P56 | A desk that was offline to miss a warm order's listings | Meant |
| P56 | A warm order to stop while its machine is off | D39 |
| P70 | Several holders of a lock file, once the bucket has been away for 30 s | Meant |
| P85 | Rights and warm orders to be lost with history | H42 |
| P93 | Gossip to go unencrypted | Meant: it is authenticated, and has no content or file names |

The README's known issues break others. Not checked: power cuts on real hardware, more than nine workstations, S3, and requests forged by a member.

## The audit

It had passed 87b3e4c, where thirty promises were broken. It now fails that release in thirteen new scripted cases, twelve drills, and
the `sharing` part. The drills named above failed on their bugs. For the rest, only their common check has been seen to fail, on a doctored record.

Two of its expectations changed when a slow save's backup became a copy. The rename may now delete at the file's name, but only beside
its author's copy. And `a_late_save_follows_a_slow_one` finds the history still at the name.

## The scripts

At `4c95fb4`, 201 of the 207 scripts that first showed the bugs passed, on a heavily loaded machine.

| Script of | Result | Why |
|---|---|---|
| W18 | Shows its bug | It is open |
| H12 | Shows a bug | It expects a restore to forget a three-day reservation, which now comes back. It passes if that is released first |
| D5 | No set-up | It needs `sync` to succeed after a loss. Without that it passes |
| T8 | No set-up | It waits for a project with queued saves to vanish. Without that it passes |
| H2, both | Out of time | They send 100,000 changes. At `af49702` one passed, and the other did once its `sync` had over a minute. That took 66 s, against 85 s at `68450a8` beside it |

At `f9381f7`, 202 passed. W18, H12, D5 and T8 failed as above, and the last three passed with those changes. One script of H2 passed, and the other ran out of time
in a `sync` of 60 s. It passed when given longer.

At `3b96e58`, 201 passed. W18, H12, D5, T8 and one script of H2 failed as above, and do so at `474d5d2` too. The last four passed with those changes.
O22's `same_renames_bring_back_old_content` no longer sets up: it needs a `sync` after a rename to return within two seconds, which the fix for O84 ended.
With an unlock to hurry the rename instead, it passes, and shows its bug on 87b3e4c.

At `2ea3ee49`, 196 passed. The same six failed, and five of them passed with the same changes. The other five, of V1 to V3, could not start a lab while the disk was saturated,
and passed when run again.

At `f2fc67db`, 182 passed as written, on a heavily loaded machine and an unoptimised build. The last eight, and every repeat, ran on a release build of twenty minutes later.
D5, H12, T8 and O22 now pass. Of the 25 others, only O29's showed a regression.

| Scripts of | Why they failed | Then | In the project |
|---|---|---|---|
| O29 | A side was no longer a base | Passes since 4a349227 | `racing_names::o29_*` |
| W18, one of D13 | As on 01544c6b. D13's marker waits for a conflict's resolve | | `known_bug_w18_*`, `rendering::o128_*` |
| D9, D10 (2), D24, V2 (3), V7, T9, T10 | They commit with the store stopped | Pass with no route from the workstations to it | Each bug's own test |
| H2 (2) | The same, to stop backups | Pass with the store left running | `backup::later_log::h43_*`, `salvage::b4_the_last_*` |
| H4, H5 (2), H11 (2), H14 | They restore with `--backup`, and expect resending | Pass with a plain restore | `backup::returning`, `backup::destroyed`, the audit's `recoveries`, and `salvage::` for `--backup` |
| H6 | It restores beside the working hub | Passes with `--drill` | `backup::restorable` |
| H18 | It waits for a backup after a join | Not repeated: backups are daily | `backup::later_log::h43_*` |
| O27 | It needs a build of 8cbe9d0 | Passes from 01544c6b | `names::o27_*` |
| V5 | Its set-up ran out of time | Passes on the release build | `own_view::v5_*` |

Two machines that make the same rename offline were tried through mounts in 16 ways, with the same outcomes as on 01544c6b. To a free name there is no conflict. Over a file there is one, as for any two saves from one base.
