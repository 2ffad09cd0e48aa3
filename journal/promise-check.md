# The promises, checked from outside

A checker that was written apart from the code runs a studio under load and faults for a minute, each node its own process, and holds the
record of every call to the 109 promises of 87b3e4c. Each seed adds one disaster. The latest check is not quite clean: see [what is left](#what-is-left).

## Runs

| Commit | Seeds | Broken |
|---|---|---|
| `68450a8` | 7100 to 7106 | P34 in all seven, and P21 once |
| `e88b2ba`, `68020f4`, `9fcfbda` | 7107 to 7116 | P34 in nine of ten. P2 and P6 once, by two writers at once |
| `90648be`, `649a01d` | 7117 to 7120 | None |
| `17cd49e`, `5355653` | 7121 to 7124 | P34 once, by a race |

The first two rows each have every disaster: two workstations destroyed, a replica wiped or put back, `hub restore` and `hub override --alone`.
So do the last two together. The checker's 39 scripted cases held at `68450a8` and `90648be`. No run overwrote a colleague's save, lost one to
a fault, or left a queue stuck.

The checker also flagged four things that were traced, and are not counted as bugs:

| Flag | Seeds | Why not |
|---|---|---|
| P52 | 7101, 7107, 7109, 7111, 7121, 7124 | A new frame failed at once after 2 s offline. P49 requires that (D19) |
| P100 | 7100 | A save went with its open file to a backup's name, as on a local disk. The checker looked for it at the old name |
| P4 | 7101 | A rename over a file is a save there, and its bytes had been there before |
| P39 | 7121 | The reader had the file open to write, and so shared another program's draft |

## What it found

Promises that the checker does not reach became [drills](../audit/README.md).

| Promise | Broken by | Now |
|---|---|---|
| P34 | A slow save's rename took the history to the backup's name, and an outdated save followed it there (O28) | Fixed: `a_conflict_stays_at_its_name` |
| P21 | A refill was refused if the mount had restarted since the unlink (O26) | Fixed: `a_refill_outlasts_a_restart` |
| P2 | One writer's closed save had been overwritten in the shared draft (W30) | Fixed for a writer in place. One that empties the file, and is overwritten before its close, gets no version of its own |
| P67 | A lone replica's clock, ahead or behind, moved a reservation's end (H22) | Fixed: `a_lone_replica_runs_ahead`, `a_lone_replica_falls_behind` |
| P82 | A removal within a second of another replica's death was not refused, and stopped the hub | Fixed: `a_removal_follows_a_loss_at_once` |
| P79 | `status` had no reason for EEXIST, EPERM, EFBIG, EOPNOTSUPP or a change to a side | Fixed: `every_refusal_has_a_reason` |
| P76 | A right-to-left override in a name reached the log raw | Fixed: `odd_names_stay_plain_in_logs` |
| P100 | `sync` succeeded after a damaged save (T11) | Fixed: `sync_fails_for_a_damaged_save` |

## What is left

| Promise | What happens |
|---|---|
| P34 | Once, at seed 7121, a conflict opened at `f~`. One program closed a file in the millisecond in which another, having renamed it to that backup, deleted it. Nothing was lost. The same calls in turn do not show it |
| P108 | Changes of mode, time and attributes are not in `admin audit`. `attributes_are_logged` fails |
| P95 | At `e88b2ba` the console served one more page just after a revocation had returned. The drill waits for the sign-out |
| P3, P29, P40, P52, P85 | The manual still promises less: a program that loads and discards, a late save to a replaced folder, a name empty for 2 s, a new frame offline, and rights and warm orders after a restore |

The README's known issues break others. Not checked: real power cuts, more than nine workstations, S3, and requests forged by a member.

## The audit

It had passed 87b3e4c, where thirty promises were broken. It now fails that release in thirteen new scripted cases, twelve drills, and
the `sharing` part. The drills named above failed on their bugs. For the rest, only their common check has been seen to fail, on a doctored record.

Two of its expectations changed when a slow save's backup became a copy. The rename may now delete at the file's name, but only beside
its author's copy. And `a_late_save_follows_a_slow_one` finds the history still at the name.
