# Reading the code against what it relies on

Tests that kill a process cannot see a missing sync, and no test covers a call that nobody thought
of. So the code was read beside the sources of its libraries, looking for a lost save, a wrong read
and a silent overwrite. Each fault below has a test that failed before its fix, unless it says otherwise.

## Libraries and the kernel

| Assumption | Source opened | Result |
|---|---|---|
| A synchronous write reaches the mount as a write and an `fsync` | Linux `fs/fuse/file.c` | **False** for handles that bypass the page cache. The mount now acts on the write's flag |
| An interrupt cannot overtake the lock request that it names | fuser 0.23.0 | Holds |
| The log is purged only behind a synced state, and the state may be ahead of it | openraft 0.10.2, `engine/command.rs`, `storage/helper.rs` | Holds |
| A state older than the purged log is refused | the same | Only when Raft starts; **an override went round it**. Opening the files now checks |
| A block in a folder is synced with its name | object_store 0.14.3, `local.rs` | Holds |
| A failing S3 service gives an error soon | object_store, `client/retry.rs` | **False**: three minutes. The store now sets shorter bounds |
| A full disk is `SQLITE_FULL` | SQLite 3.55.0, `unixWrite` | **Only for ENOSPC.** A spent quota ended the process. Any failed write is now waited out. Only the mapping is tested, as the test machine's kernel has no quota format |
| A damaged database is an error | SQLite, `walIndexRecover` | **False** for its WAL, which is dropped without a word. A `queue.db` older than its log is now refused |
| `execute_batch` runs pragmas that return rows | rusqlite 0.44.0 | Holds |
| A TLS alert is a verdict on our certificate | rustls 0.23.49, `error.rs` | **False.** One damaged record made a machine think itself shut out, and told it to join again |
| A connection outlasts AES-GCM's limit on records | rustls, `common_state.rs` | Holds: it refreshes its keys |
| A certificate is valid "from long ago" | rcgen 0.14.12, `certificate.rs` | **From 1975,** later than a reset clock. Now from 1970 |
| A browser that is offered HTTP/2 gets it | axum-server 0.9.2 | Holds |
| Damage to the hub's files is noticed | redb 5.0.1 | **Only in a repair.** A damaged key made a row seem absent, and log entries had no checksum. See [hub-storage.md](hub-storage.md) |
| Opening the hub's state after a crash reads no data | redb, `db.rs`, `transactions.rs` | Holds |
| A suspicion ends everywhere when it is refuted | foca 2.0.0, `lib.rs`, `member.rs` | **False**: only the prober times it. A machine now takes up one that has lasted 3 s |
| A machine that is declared down stays down, and its verdicts do not spread | foca | Holds |

## The product's own rules

| Where | Fault | Now |
|---|---|---|
| Reservations | A holder who deleted the scope and made it again lost it, though it was still listed. A deleted scope could be restored inside someone else's, and an admin could not break it | The name stays reserved, and what refills it becomes the scope |
| | After `rm -r` and `cp -r` of a folder above it, the scope was still listed and no longer covered | A new folder takes the deleted one's place in the reservation |
| | One that moved into another project gave EBUSY at its old place to people who could not see the new one | They hear that it has ended, and hear of it again if it comes back |
| | Someone newly given access never heard what was reserved, or kept a reservation that had ended | A change of rights asks for them again |
| Locks | A save by renaming gives a file a second node, and the first unlock gave away the hub's lock from under the second | It goes with the last node |
| | A late answer to a renewal ended a lock that was granted after it | Only the lock's own renewal counts |
| | Two holders of a shared `flock` who both asked for an exclusive one waited for ever | A failed conversion drops the old lock, as `flock(2)` allows |
| | A viewer's exclusive `flock` waited for ever | EACCES |
| Members | Revoking a stolen machine after `invite --replace` gave its replacement a new user and no office | The invitation records both |
| | A leader with a slow clock renewed certificates into expired ones, which cannot be renewed | The hub dates them by the majority's clock (no test), and a machine refuses a renewal that ends sooner |
| | A renewal saved the addresses that the node had started with, and so undid `admin readdress` | It keeps the stored ones |
| Commands | `restore FOLDER --at` with a mistyped year emptied the folder. `admin grant` with a mistyped name, or another letter case, hid that access remained | Refused, and said. Their tests were written with the fixes |
| Console | Two lists stopped at 500 rows without saying so | They say so (no test) |
| Start-up | An unreadable record, a missing `queue.db` or a missing log was taken for one that had never existed, and staged saves were deleted | Refused, or kept |
| Saving | `fsync` through a read-only descriptor saved nothing. Renumbered frames passed for backups. A deleted folder took refused saves with it. Bytes that the disk altered in the queue were committed | Saved; ordinary files; moved to the top of the drive; [checksummed](staging.md) |
| Store | `--new-bucket`, left in a service file, accepted an unmounted folder at every start | It names the one bucket to accept |
| Roster | An unsynced copy replaced a synced one | Always synced (no test) |

For a deleted scope, ending the reservation would have been simpler. But a colleague's held save
would then land between the holder's delete and the holder's new file, and freeze it. For a deleted
folder above the scope, reserving its name too would have been simpler, but would have kept colleagues
from everything beside the scope. So anyone may make that folder again, and only a move there is refused.

Changing the ledger's rules showed a hazard: a replica applies some entries again after a restart,
and under new rules could undo an answer that it had given. So each log entry now names the edition
of the rules that it was proposed under, and replicas of different editions refuse each other.
Rewriting how a reservation follows its scope left the second edition alone: 6,000 random histories gave
the same tables before and after.

The console's sessions, forms and escaping, the feed's filtering by project, joining, `import` and
`admin verify` were read with no other finding. `settings.toml`, tokens and recovery keys were tried
with other line ends, encodings and byte-order marks. Each form worked, or was refused with its cause.

## Waits that could last for ever

After [a read hung](chaos.md) with every node up, each wait in `wire`, `hub-api`, the hub's feed and
admission, `store`, `swarm`, `reader`, `workstation` and `mount` was read with one question: what ends it?
Four had no answer. Each has a test that failed before its fix.

| Wait | Why it did not end | Now |
|---|---|---|
| A reader's `Ask` | A late `Got` from the same reader took it off the keeper's list, unanswered | It is answered |
| A call to a peer whose link was replaced, or dropped while it was dialling | Only the current link is probed | A connection closes with its link |
| Archiving | A holder looked at its oldest 16,384 blocks only. A restart sorts them by day and id, so two holders could each see only blocks that they left to the other | It looks further |
| Submitting to a restored hub | The feed resumed from its own position. After a commit in a folder that it did not watch, the hub could know that position and have lost the commit. Nobody was told, and **the save was never sent again** | The feed first checks the latest position that an answer gave |

The simulator could not find the last two: it has its own stand-ins for archiving and for the feed.

For the last, every answer could have been followed by a request to bring the feed up to it. That costs two
more messages a batch, and still leaves a gap. Resuming always from the answer's position would list every folder
again at most failovers. The check costs one question, and only when the feed was behind.

## Later changes, and the manual

The changes to the nodes' code from 8b19359 to 6657c77 were read as they landed. That found a peer's
connection that was never closed once it had been replaced, and one exemption in a checker that
would have hidden the very bug just fixed, a backup landing on a renamed file. Both were put right.

Those from 2ca900e to 6b71f35 were read too, with the changes to the checkers. That found five faults, all since fixed:
- A conflict could bring back what a file had come to hold after it was moved away from the name.
- A conflict could have two equal sides, with the unseen save in neither.
- A change to reservations applied to log entries of an earlier edition of the rules.
- A killed vim's swap file, such as `.shot.nk.swp`, was taken for half a save and went into `shot.nk`'s history.
- A queued save of a file that a colleague had renamed hid its own workstation's new file at the old name.

Two new excuses in the independent check were wider than their reasons, and one rewritten test had come to compare
the product only with itself. All three were narrowed. The L7 test's new set-up (8d68fb2) is as strict as its old one.

From a clean clone of ffe3625, the README's demo ran as root and left nothing behind. Its hints, pasted
together, read a note before it was committed, and the README did not name `iproute2`. Both are mended. The set-up
guide for one machine, the artists' commands and building the Debian package worked. A studio made by
8b19359, with a reservation and a save queued offline, was upgraded one node at a time as
[the manual](../docs/upgrading.md) says. The hub paused between the second replica and the
third, and nothing was lost. An earlier trial of the manual gave the two faults under "Commands" above.

Without root, the demo started its hub and store, and stopped at the first mount with the right advice: the test
machine's `/dev/fuse` is root's alone. So no mount by another user has been tried. Nor, by hand, have installing the
package, the systemd units, Samba, S3 or the hub's recovery commands.

## The lab and the office simulator

They were read for checks that cannot fail, and for figures that do not measure what their names say.

| Found | Now |
|---|---|
| A benchmark that reported a lost save, or a difference from its oracle, deleted its logs | They are kept |
| No benchmark noticed a node that had panicked, since the others cover for it | The run fails |
| `pulled_beyond_cold_bytes` would have read 0 if the store's counter had stopped | It goes negative |
| In chaos, a save that was cut short excused any wrong read of that file on its workstation, even an earlier one | Only later ones |
| The simulator's checks of the working set and of letting go had never been seen to fail | Each catches a planted bug |
| It counted "saves that became conflicts", and has no conflicts | They are "saves that another commit overtook" |

A bystander makes 20 seeks a round at most, and `single` 22 cold reads, so their p99 is the worst one.

## Design

Written once now, where there were two: the step through an index that both walks of a file's tree
take; paging through the hub's answers; listing members; turning a conflict's sides into files; a
first replica's flags; raising the limit on open files; in the lab, joining a thread and sleeping until a moment.

| Left as it is | Why |
|---|---|
| Two loops over a file's tree, in `reader` and `staging` | One never waits and reports what it lacks. The other fetches as it goes, and stops at subtrees that it can reuse |
| `Content` in both `drive` and `ledger` | Only the drive's can be staged, so the hub cannot be sent one that is |
| The handlers in `mount/src/requests.rs` | What repeats is fuser's signatures. The file has one job, so its length is accepted |
| Two `World`s in `sim` | They share only a `Deref` |

## Left

- Rows of `queue.db` have checksums, but a row that a damaged page has lost is not noticed. Nor is
  an older, valid page in the hub's files.
- In `history`, a version chosen by a resolve names the side's author. Only the audit log says who chose it.
- What is in `set-aside` has to be put back by hand.
- A block that arrives just as a reader finds it missing stays listed as damaged until it is sent
  again. That delays its receipt and loses nothing.
- A listing that was asked for before a reset of the feed can be older than the workstation's position. It is then
  dropped, and for a second a folder that was never opened gives EIO. This was found by reading, and not reproduced.
- Chaos counts reads that fail during its faults, and sets no limit on them. Only the final reads must succeed.

## Are the tests as strict as at 8cbe9d0?

A model that wrote none of the changes reviewed them after saves came to belong to names. These are its verdicts.

### The simulator

The old excuses are gone, the programs look for missing files, scan and render, and only `check_locked` depends on the
seed: locks exclude only online. The rewritten checkers were stricter but for one hole, the first row below. The loosenings
in [simulator.md](simulator.md) follow from the cases or the rules, except for the clerk's.

| Was weaker | What that hid | Now |
|---|---|---|
| Nothing judged a slow save that landed as a side at a taken name. Seven older tests of it had been cut down to match | The version that it removed unread went to the trash unannounced | Fixed, with `check_removed` and the old assertions |
| The clerk cleared away a killed clerk's `bin@` before saving | After a colleague was killed in a Blender-style save, the next such save got EBUSY half way. The file was missing everywhere, and its scratch name frozen | Fixed in 5f0548a, and the clerk no longer does that |
| The audit's `_lost_to` still excused a read that went back | Nothing, in three rounds without it | Gone |
| Any held operation, anywhere, excused its workstation's markers | Nothing | Only one of a frame does |

One of the audit's slow rounds found more of the first kind: a late save that had followed the rename into the backup was left out too.
The name's record of that removal now follows such a save. `check_removed` now asks for that later save in place of the removed one, which
8cbe9d0's checker also took. The reviewer wrote this change, so nobody else has checked it.

Bugs were then planted in the drive and the ledger, one at a time, for 1,000 to 1,500 `editing` seeds each.

| Planted | Caught by |
|---|---|
| A process's miss ignored; a base dropped at a rename, or when it left memory; a user's read ignored; a thumbnailer's counted; no notice of an unread replacement; a render over a painted frame; a second render refused; a placeholder that wins, or conflicts; a side never added; a resolve of unseen sides; no markers; an outdated delete; an edit of a deleted file | The checkers as they were: 15 bugs, in 3 of 1,000 seeds at the rarest |
| Earlier sides lost; a workstation's own side lost; no notice of a conflict, of a second render, or of a slow unread replacement; a user's miss ignored; a frozen file opened | **Nothing.** Now `never_quiet.rs`, `may_replace` and the simulator's `open` |
| A version removed unread left out of the conflict | `check_removed`, in only 1 of 1,200 seeds, and the rule tests |
| Bases dropped when folders merge | **Nothing,** not even a rule test. Now a rule test |
| A renderer's read ignored; a scratch name's miss kept | Rule tests only. The simulator's renderers never read |

A jump of the clock may end a user's miss, or the minute in which a refill counts as a save's second step. The checkers allow both.

### Other tests

| Changed | Verdict |
|---|---|
| `damage`, `lan_first`, `warm`, `s3`, staging's early seal | Sound. Counts come from the cutter, and the last block cannot be cut before the file ends. The sparse file's marks grew so that they are still blocks |
| `s8_small_saves`: 14 MiB, from 2 | Sound. The database now holds the 12 MiB of headroom, and the saves add over 10 |
| `s4_*` | Stricter |
| `ffmpeg_loses_no_edit` | Follows from C20 |
| `reviving`, `c2_a_new_file`, `c5_a_users_base` | Sound. A slow unlink and refill keep one history, so `reviving` needs its own program's unlink to get two files |
| Late saves and removals in `refilling`, `offline` and the ledger's `conflicts` | Follow from C13, and from deletions not following renames. Two cases had been dropped without need, and are back |
| The tests of earlier editions | Replaced by digests of logs that 8cbe9d0 applied |
| `a_damaged_row_is_an_error` | A damaged base now stops the process when it is read, and not at the start |
| The reader's and the console's unit tests | Went with their code |
| The fairness test read a movie, where it had read a frame | A change of workload after a failure. The frame is back, and what is due now is bounded |
| Chaos | **Narrower in four ways,** which [chaos.md](chaos.md) lists. No Blender-style save meets a real fault, and no disk is copied during a save that then finishes. Only the simulator covers those |

### One departure from C10

A renderer that has made a frame's placeholder may fill it although a conflict has opened there, and joins that conflict. C10 does not
list this. It is like a save whose first step has succeeded, and nothing is overwritten. At first any miss was enough, and
reservations and access went unchecked; a2724d5 ended both.

## The checkers' changes since cb84d45

A model that wrote none of them read all eleven commits, up to a4912d2, against the cases. These are its verdicts. Those
with a seed were traced, and the rest were only read.

| Change | Verdict |
|---|---|
| 6cd3fc3: a writer may use the base of a program that later truncates their draft | **Too wide.** In `editing` 5212661 and 5013030 the draft's base was not the newest version, so by R2 it should not have been shared. The second opener's base replaced it, and the first program's save committed with no conflict. It now counts only if the writer had the version shown, as in `crowded` 5962695. The two seeds fail again |
| 2b15dc5: a removal in another folder does not begin a save | Right, but that mistake was all that caught **a real breach,** `editing` 5306359. A killed program's half file, in a new folder that the hub merged with the old one, replaced a whole file with no conflict. S4 keeps the whole one, and C14 asks for a conflict. A new check catches it, and the seed fails again. In 5178827 there is a conflict, though it shows the half as the file |
| 2b15dc5, b77507e: half a frame may replace a version that had been cleared | Right by S5 (`editing` 5007058): the frame had been deleted, and only a hub's restore put it back. The excuse does not itself ask for a restore |
| 6cd3fc3: uncertain bases | Sound. It allows only what that process or its user had read or saved at the name |
| 45143d4: `shows_both`, `is_carried` | Sound (`crowded` 5232014, 5055043). The first needs a conflict, and the second a real move to an empty name |
| 45143d4: `may_refill` | Sound. What was read must have been renamed back, and never have been a version at that name |
| a4912d2, 7e25f98, 5f0548a, 4a62628 | Sound |
| fb00403, b77d673 | Sound, but `carried` goes by the name alone, in any folder and at any time. It applies only to a process with no base there |
| 00eeab3: an empty file is not owed after a crash before its release | It excuses a stated departure from S2 |
| `no_class_starves_and_chores_take_little`: a player leads, where a seek did | Sound, with the same limits. Seeks are now held to half the link on purpose, which a new test checks. No test has chores behind endless seeks |

The reviewer wrote the narrowing and the new check, so nobody else has checked them. With them, the first 6,000 seeds of
`editing` and of `crowded` pass. The rules were not changed, so the three seeds are open faults.
