# Checking the promises on real processes

The simulator runs the rules, and cannot see FUSE, SQLite, TLS, the Raft library or the glue between
them. `rushes lab chaos` covers those: it records what programs sent and got through real mounts, and
checks the record afterwards.

## One checker

Chaos began with its own load, record and checker, and the audit later wrote all three again without seeing the code.
Two copies had to learn every change to the rules. Chaos now runs the audit's recorder, view and survey, and takes its verdict.

| Option | Why, or why not |
|---|---|
| Keep the Rust artist, and translate its record | Keeps 250 lines of load and adds a translator. The audit's excuses are tied to how its own recorder names backups and logs gaps, so the translation would have had to fake those |
| Move chaos's faults into the audit | They reach inside disks and caches, which the audit must not know |
| **Run the audit's programs under chaos's faults** | The artist and the five checkers go. The audit had to learn two faults: a full disk, and a disk that is put back (`losses.json`) |

Each old check, and the doctored record that shows its successor failing. Tests with no file named are in `audit/test_checks.py`.

| Old check | Now | Shown by |
|---|---|---|
| An acknowledged save is in no history | never-dropped | `a_dropped_save`, `a_save_kept_only_as_unfinished` |
| A wipe excuses only what had not synced | never-dropped | `a_wipe_excuses_only_what_had_not_synced` |
| A rollback excuses only what followed the copy | never-dropped | `a_disk_that_is_put_back_owes_what_its_copy_had` |
| A save is in history twice | one-order | `a_save_that_lands_twice` |
| A save replaced what it had not read | one-order | `a_silent_overwrite` |
| A workstation ends on another version | one-order | `a_workstation_that_never_catches_up` |
| The same for backups and temporary files | **Kept**: the audit compares only its working names | `a_stale_missing_or_extra_file_is_caught` in `aftermath.rs` |
| A version that nobody saved whole | whole-reads | `an_interrupted_rewrite_that_becomes_the_version`, `a_full_disk_cuts_short_only_a_save_at_the_name_itself` |
| A read of no committed version | whole-reads | `a_read_that_mixes_two_versions`, `a_read_of_someone_elses_uncommitted_save` |
| A read goes back | whole-reads | `a_read_that_goes_back`, `a_read_from_before_ones_own_save` |
| A file goes missing | whole-reads | `a_file_that_goes_missing` |
| Two holds overlap | exclusive-reservations | `nested_reservations` |
| Somebody else commits in a hold | exclusive-reservations, by the hub's times and so with no need for two reads | `a_commit_in_someone_elses_reservation`, `a_reservation_that_ended_before_its_disk_was_lost` |
| A version cannot be read | two-losses | `an_unreadable_version` |
| An old project has changed | **Kept**: the audit sees one project once | `an_old_history_that_changes_is_caught` in `aftermath.rs` |
| A read fails with no fault to explain it | **Kept**: it needs the faults' times, and the audit compares no clocks | `a_failed_read_is_excused_only_by_a_fault_under_which_none_is_promised` in `plays_on.rs` |

End to end, workstations told to ignore every program's reads failed the first episode 13 times, as one-order.

Chaos gains false conflicts, held handles, folder moves, late saves and `admin verify`, and vim-style saves now meet
faults on their own workstation. What it gave up:

- Large saves used to have names of their own, whose failed reads were not judged. Any name can now take one, so a failed read
  is not judged from the start of a large save there until the reader has seen a later version.
- A hold whose disk is lost within its term, or that follows an unanswered release, is certain only up to its last grant.
- The recorder had no Blender-style save. It has one again ([below](#every-outage)).
- A disk is copied only between saves. The first run with the audit's checker reported a partial version: the save had finished on the
  disk that was lost, and on the copy it was a new file open in a crash, which rightly keeps what it has. The recorder is now killed before the copy.

The recorder saves far more bytes than the artist did, so the bucket is capped and a long run takes a new studio when it fills.
The reels are the audit's pictures, which the codec stores at 28 to 34%, where zstd gets 57 to 89%.

The first 55 episodes, on a machine with five times more work than cores, raised two more alarms:

| Run | Alarm | Cause |
|---|---|---|
| `a4ea757`, seed 8, `--uplink 100mbit` | plays-on | Real. Both stores were cut off for 5 s, then the viewer's own cable. Its stream got EIO 6 s into the outage, the moment that the hub was out of reach |
| `a4ea757`, seed 6 | one-order | False. A killed save had left its name empty when the disk was copied. The creation that finished it, after the rollback, was judged by that disk's log alone |

The sections below were written for the first checker, and their runs used it.

## What is checked against what

The drive is not linearizable, by design: a workstation sees its own queued saves, and works offline.
So a general history checker would have needed a model as large as the drive. Instead every save has
unique content, and the hub's own history, read back through `rushes history`, supplies the order.
Each promise then becomes a short comparison. For one-order, the client remembers what it last read, and
the version before its save must be that. History cannot cover for a fault by lying, since reads made
during the run must agree with it too.

## Episodes

One long run with one check at the end would report a fault an hour late, in a huge record. A run
is instead a series of 20-second episodes, each in a fresh project on the same studio. A violation comes with
about 1,200 events, and each so far was explained from a few dozen of them. Healing and draining after
each episode is itself a check, that the studio recovers with no operator.

The cost is that no outage outlasts an episode. The first version also never looked back, so a hub that
forgot an old project would have passed; each episode now rereads an earlier one.

## What is left out, and why

- A crash between the two halves of a vim-style save rightly leaves the file renamed, and its history
  moves with it. Telling that from a lost file would mean copying the drive's rules into the checker, so those
  saves keep clear of faults on their own workstation.
- A wiped hub replica together with a restarted one rightly waits for an operator, so that pair is never drawn.
- Disks are tmpfs, which can be shrunk under a running node to fill them. So `fsync` is not tested here.

## Does it catch anything?

Each checker has unit tests on planted records. Three bugs were also planted in a real build:

| Planted | Caught in | As |
|---|---|---|
| The hub ignores bases | episode 1, 20 times | one-order |
| The hub grants a scope that is held | episode 2 | exclusive-reservations |
| The journal writes nothing | episode 1, once | one-order: bases were forgotten in a restart |

The third was expected to show as never-dropped. It did not in that episode: an online workstation
commits within milliseconds, so a kill seldom finds anything queued. Faults on one target never
overlapped then. A kill now often follows a cut of the same machine, which fills its queue first. With that,
the same plant failed four seeds out of four within two episodes, three of them as never-dropped.

## What it found

The second planted run also reported an overwrite that had nothing to do with reservations, and the
unplanted build showed the same in its 38th episode. A program read a file; the mount was killed and
restarted while the program lived on; someone on that workstation resolved a conflict on the file; the
program saved, and replaced a colleague's newer version with no conflict. A restart forgot what each
process had read, and a resolve forgot what the user had read. Each was reasonable alone. Processes'
bases are now stored.

Four earlier runs of eight minutes, 77 episodes in all, had missed it.

With five replicas, a delayed uplink and ten workstations, the reread of an old project disagreed with
the first reading: on one workstation, Blender's temporary name `scene-0.nk@` had led to the history of
`scene-0.nk`. A file whose inode had gone to another by a rename had one spare inode, and this one had
lost both. The check that caught it did so by luck of which workstation it asked, so temporary files and
backups are now read on every workstation after every episode.

## The long runs

| Commit | Seed and flags | Time | Result |
|---|---|---|---|
| `b8bb9e0` | 11 | 1 h | 131 episodes, 1,653 faults, 34,851 saves, 91,173 reads: no violation |
| `6657c77` | 2701, `--uplink 100mbit` | 1 h | 118 episodes, 1,507 faults (497 during a LAN-first save), 30,397 saves, 79,987 reads: no violation |
| `6657c77` | 2702 | 38 min | 90 clean episodes, then **a read hung for good** |
| `4db7749` | 2703 and 2704, `--uplink 100mbit` | 40 min each | 164 episodes, 41,645 saves, 108,546 reads: no violation |
| `55cb1c2` | 2802; 2803, `--uplink 100mbit` | 1 h each | 270 episodes, 70,999 saves: no violation |
| `01734de` | 2810, five replicas, 13 workstations, 30 ms | 40 min | 54 episodes, 30,153 saves: no violation |
| `dc0c961` | 2831, `--uplink 100mbit` | 1 h | 120 episodes, 1,537 faults (501 during a LAN-first save), 30,665 saves: no violation |
| `6b71f35` | 2851 | 1 h | 151 episodes, 1,932 faults (363 during a LAN-first save), 41,507 saves, 109,161 reads: no violation |
| `6b71f35` | 2850, `--uplink 100mbit` | 17 min | 35 clean episodes, then **a hub replica panicked** |
| `3d20539` | 2861; 2860, `--uplink 100mbit` | 38 min each | 173 episodes, 46,348 saves: no violation |
| `335ab90` | 2871; 2850, `--uplink 100mbit` | 27 min each | 121 episodes, 1,527 faults, 33,668 saves: no violation |

Seven more runs were stopped for a newer commit, all clean until then.

The replica's disk had been filled. A backup's flush failed, redb then refused reads, and a read met that before
the writer could report it. Stopping was right, but a full disk is an expected failure and no bug, so `5ebd6cb`
ends the process with the usual message. Its test injects the error: a real failed write left the page cached.

## The read that hung

The hang came in the check after episode 91, with every node up. Restarting the store did not end it. The
reader was probing one keeper 50 times a second; that keeper had started a second before the read, answered
every probe, and was probing nobody. So an `Ask` had gone unanswered, and an `Ask` has no time limit.

Reading the keeper found one way there: a second `Ask` from the same reader displaced the first, which was
then never answered, and the second may be the stale one. `851a1ad` answers it. A second reading found another
way, which fits a keeper that had just started better: a `Got` from a search that had been dropped took its reader
off the waiting list, and left the newer search's `Ask` open. Both have a test. Which was the hang is not known.

Two ways in one small file suggested a third, so the reader no longer depends on the keeper's bookkeeping:

| Option | Why, or why not |
|---|---|
| A time limit, then the next keeper, then the store | A block that is merely slow would be pulled by up to four keepers and then by every reader, on a link that is already too slow |
| The keeper says "still pulling" now and then | It would say so from the very state that was wrong |
| **The reader asks again**, after 2 s and at doubling intervals | Each `Ask` rebuilds the reader's place in the round. The new one is sent before the old is withdrawn, so the pull is never cancelled. Intervals double so that a very slow keeper's answer can still arrive |

Before asking again, a reader checks that the keeper still ranks above it. Two machines that briefly disagree
about a weight could otherwise wait for each other for good; that was reasoned, and never seen.

Chaos had no limit on its final reads, so it hung too, and reported nothing. Every step now has one.

## Long runs with the audit's checker

No run has lasted an hour with this checker. Each of these stopped early, and they are listed by why.

| Commit | Clean episodes, for each run | What stopped it |
|---|---|---|
| `6cd9ba4` | 2 | **The product.** A stream got EIO when it lost its peers during a store outage ([riding-out.md](riding-out.md#when-one-fault-follows-another)) |
| `713a715` | 6 | The check. A deleted backup met a colleague's outdated save, which is edit against delete |
| `713a715`, `19cacd5` | 35; 2, 1 | The check. A disk that was put back saved on a version that it had since replaced, so its conflict was right |
| `19cacd5` | 8 | The check. An empty new file gave way to content, as it should |
| `19cacd5` | 4, 6 | The viewer, it seems. Both failed 20 s in, when it reopened its movie to loop it, on a machine that heard nobody. It now keeps the movie open |
| `713a715`, `19cacd5` | 8; 12, 12, 22 | Accidents: the machine ran out of memory, and the binary was replaced under three runs |

At `c158db3`, six runs of nine minutes, side by side on separate machines, ran to their ends: 69 episodes, all clean. Four of them had a
100 Mbit/s uplink. Their seeds were those of the runs at `19cacd5`. The two that had failed in the viewer ran seven clean minutes each once it was changed.

Each correction of the check was judged and made from the cases and the records, without sight of the product's source, and read by a second model.
The change to the viewer had no second reader.

## Every outage

Chaos had no bucket that throttles or fails, no new address, no silent DNS, no shortage of descriptors, no full switch and no starved
machine. `242ae0b` adds them, and Blender's save.

| Need | Option | Why, or why not |
|---|---|---|
| An S3 bucket | MinIO, as in the benchmarks | Chaos could no longer flip a block's bits, and would need a 117 MB program on each machine that runs it |
| | **The benchmarks' proxy, before 70 lines that serve a folder** | Damage and a full disk work as they did. Studios take turns with a plain folder, so both kinds are covered |
| DNS | Bind another `resolv.conf`, as the test of silent DNS does | Needs a mount namespace, which hides the lab from outside for the whole run |
| | **Give each namespace the name server's address** | The resolver is untouched, and silence is one flag in `lab.json` |
| Blender's names | `f@` and `f1`, as Blender has them | Two workstations would share them, and the checker finds a backup's save by its name |
| | **A temporary name and a backup for each save** | The three steps are Blender's. Reuse of the two names is left to the simulator and the studio tests |

The excuses for a failed read were far wider than the cases:

| Was excused | Now |
|---|---|
| Any error but EIO in a recorder's read, and any error of a held handle | Judged |
| Any read but a stream's, during any fault of any one replica | Only without a majority |
| A stream, if its mount had been restarted or the bucket damaged at any time in its life | Only at the time of the read that failed |
| Any read of a name that had a large save | Only while that save's holders may be out of reach |
| A frame, from the first moment of a cut, or in any office of two | After 1.5 s in which nobody could be heard |
| Any read with the uplink cut, even if a peer had the blocks | A third program reads warmed takes that one neighbour has pinned |

Three things are still wider than the cases. A recorder's read is excused offline, because chaos cannot know whether a peer has its blocks.
A damaged bucket excuses any read, though an office may have a good copy. And a fault counts for 4 s after its end.

Two bugs were planted in `3afb81b`. With no read waiting while the hub answers, seed 5 failed in its third episode. With no stream waiting
offline, seed 7 failed in its first, but seed 5 passed its three: read-ahead and peers carry a stream through most short cuts.

The first 162 episodes raised five alarms:

| Seed | Alarm | Cause |
|---|---|---|
| 4200, 4301 | A warmed take gave EIO | **The product.** Late answers were taken for none ([riding-out.md](riding-out.md#late-is-not-no)). Fixed in `45952de` |
| 4305, 5303 | EIO over 4 s after a new address | **The product.** It was still calling the hub from the old one ([names-and-addresses.md](names-and-addresses.md#a-new-address)). Fixed in `3afb81b` |
| 4201 | EIO with one replica cut off | The check. Another had just restarted, and by the [restart rule](restart-rule.md) the hub had no leader. Corrected in `7cefc5f` |

Each run below had a machine of eight cores, most often with a second run beside it. Those that did not fail ran to their end, or were stopped for a newer commit.

| Commit | Seeds | Clean episodes | Longest run | Alarms |
|---|---|---|---|---|
| `c1db377`, before these faults | 3104, 3105; 3106 with `--uplink 100mbit` | 82 | 19 min | none |
| `242ae0b` | 4100, 4200 to 4202, 4300 to 4309, 5100, 5200, 5300 to 5309; 6100 to 6105 and 6200 with `--uplink 100mbit` | 162 | 18 min | the five above |
| `3afb81b` | 4400, 4410 to 4418, 5400, 5410 to 5426; 6400 and 6410 to 6417 with `--uplink 100mbit` | 176 | 30 min, in two studios | 5423 |
| `93ee868` | 4500, 4501, 4510 to 4515; 6501 and 6511 to 6516 with `--uplink 100mbit` | 52 | 10 min | 4500 |
| `ae2b02a` | 4601, 4611, 4612; 6600, 6610 and 6611 with `--uplink 100mbit` | 10 | 2 min | none |
| A first form of `867c834` | 4700, 4710 to 4714, 5701, 5711 to 5715; 6701 and 6711 to 6715 with `--uplink 100mbit` | 66 | 8 min | none |
| `867c834`, before its last rebase | 4800, 4810 to 4813, 5801, 5811 to 5815; 6801 and 6811 to 6814 with `--uplink 100mbit` | 58 | 8 min | none |

Seeds 5423 and 4500 met one more fault of **the product**: a player's next frame failed 1.2 s into a cut, because the hub had gone first
([riding-out.md](riding-out.md#a-cut-after-the-hub-has-gone)). `867c834` fixes it.

## Three whole hours

| Commit | Seed | Length | Episodes | Faults | Saves | Reads | Violations |
|---|---|---|---|---|---|---|---|
| `b4bd2a3` | 7104 | 1 h | 92 | 1,382 | 39,567 | 71,760 | none |
| `b4bd2a3` | 7105 | 1 h | 95 | 1,468 | 43,213 | 78,500 | none |
| `b4bd2a3` | 7106, `--uplink 100mbit` | 1 h | 54 | 817 | 20,090 | 37,376 | none |
| `07b78a9` | 7107 | 28 min, stopped for a newer commit | 44 | | | | none |
| `9b04c28` | 7109 | 26 min, stopped with its machine | 43 | | | | none |

Each had eight cores to itself. The product has had eight small fixes since `b4bd2a3`, and the last three have met only CI's short run.

That short run raised one false alarm at `b4bd2a3`. A save was killed after its rename, and the next created the name half a second later, which
joins the file. Its backup was then committed first, and the check took the copy for a second landing. `07b78a9` allows just that.

## Hung and unmounted disks

A cache or the bucket hangs under a FUSE mount that reads no request, held by a process that lets go when its input closes. It then
answers ESTALE, and the kernel finds the real folder. Serving that mount from chaos itself was ruled out: if one of its own threads
were waiting there, not even SIGKILL could end it. Open files are spared, so a queue's or a replica's disk never hangs.

Seeds 7100 to 7104, 7110 to 7113, 7122, 7123 and 7125 kept every promise, in 55 minutes with 44 hangs, on a busy machine. Three others
raised false alarms. 7120 and 7121 ran before the audit's check of deletions knew the new rule for slow saves. In 7126 a replica restarted
while cut off, and the leader was cut before it was healed. The hub rightly had no leader for six seconds, but chaos took the
replica to have heard the others. That is the rule for restarts in `docs/hub.md`: by the logs, a leader was elected a second after the
cut ended. No voter changed, so it is not H40. That seed has not been run again.

Seed 31001 found [H63](bugs/H63-replica-stopped-late-without-its-cause.md), and on its next run never finished an episode. An unrelated program had made a
mount namespace during a hang. That copied the mount, so its holder lived on, and chaos waited for it. The lab now waits only for the unmount
(`lab::a_hang_ends_although_*`, which was seen to fail).
At `3aeeee8c` that seed kept every promise for 17 minutes on a busy machine: 20 episodes and 8,410 saves.

At `5ed9e98e`, on a heavily loaded machine, seed 41001 failed a read in its sixth episode ([D63](bugs/D63-offline-read-takes-the-keepers-word.md)). Seed 41002 kept every promise for 17 minutes and 19 episodes.
With D63's fix, seed 41001 kept them for 11 minutes and 12 episodes. Its faults are the same each time, but their timing is not, so that does not prove the cause.
