# A third review of changes to existing tests

The reviewer had not written any of these changes, and only read them: nothing was compiled or run. Each is judged against the rule that a test may be replaced only by one as strict, and against the outcomes that `bugs/README.md` and `CASES.md` demand. Paths without a crate are under `crates/rushes/tests/studio`.

## Changes since d652dc00

| File | Verdict | Why |
|---|---|---|
| `crates/lab/src/chaos/episode.rs` | Weaker | Its check is unchanged, but `is_running` now asks about the launcher. A worker that aborts, is killed or exits with an error is replaced, and chaos passes unless it panicked. `check_nodes` should also require that `unsent_signals` is empty. |
| `crates/lab/src/fleet/desk.rs` | Weaker | `kill` fails only if the launcher has ended, so even a worker's panic passes. It should also fail if the log shows that a worker ended unplanned. |
| `crates/lab/src/studio/state.rs` | Weaker | `unsent_signals` finds a worker's signal in the launcher's log, and excuses one for each crash that the lab ordered, which is right. But the launcher logs nothing for a worker that exits with an error, or that takes over 500 ms to be reaped. Either used to leave a dead mount. The launcher should log every unplanned ending, and the lab should count those lines. |
| `crates/lab/src/studio/faults.rs` | Slightly weaker | `kill` signals only the launcher, so the worker runs on until its parent has exited. It should send SIGKILL to the worker straight after the launcher. `stop` is as strict, as it waits for both. So is `pause`, which freezes the worker and checks that it has frozen. |
| `import.rs` | Weaker | `x3_*` now gives the private folder to another user. It used to require that a private source of the importer's own is refused, and now requires that it is imported and named. X3 says "unless asked", and its record rejects taking the naming of a source for asking. The old case should come back, unless that exemption is decided in `bugs/README.md`. The added checks of the report are stricter. |
| `cut_office.rs` | Slightly weaker | The fixture now waits for all three desks to know their colleagues before the cut, so none has to learn them during it. Waiting for one desk would supply what the case needs and keep the rest. The second file only adds to the workload. |
| `truthful.rs` | Stricter | It first requires that a file which was deleted on the drive stays deleted, as M1 says. It then removes the import's memory and requires the same conflict as before. |
| `loading.rs` | As strict | `o19_*` kills the worker at the same point and requires the same conflict, and the removed wait cannot work on a grandchild. It has gained a race: if the launcher logs that SIGKILL before the lab kills it, the test fails for an unsent signal. It needs `allow_death`. |
| `passthrough.rs`, `support/mapping.rs`, `support/studio.rs` | As strict | A comment changed, a function was split with the same range for its old callers, and another was renamed. |
| `crates/drive/tests/rules/locks/office/interleavings.rs` | Stricter | The two old tests keep their seeds, steps and random draws. A third covers locks that are folders. |
| `crates/drive/tests/rules/locks/office.rs`, `support/station.rs`, `crates/sim/src/editing/mount.rs` | As strict | Only an import and the arms for new variants changed. |
| `crates/lab/src/bench/cache.rs` | As strict | The old check was wrong, since the scrub rightly discards made-up blocks. The allowance is at most 1 MiB for each block that was scrubbed, and is nothing until the listing has ended. |
| `crates/lab/src/bench/crowd/mod.rs`, `bench/desk.rs`, `load/ways.rs`, `studio/delay_line.rs` | As strict | The new cases and the jitter are optional, and the disks keep their sizes. |
| `crates/lab/src/studio/mod.rs`, `studio/start.rs` | As strict | They keep the recorded process pointing at the worker, so faults that use it still reach the process that does the work. |
| `crates/lab/src/fleet/desks.rs` | Stricter | A desk that is ready late is now a failure. |
| `crates/workstation/src/report/reading.rs` | As strict | The test builds the same four files through the new interface, and its assertions are unchanged. |
| `crates/reader/src/whole/memory.rs` | Stricter | The test's own function does what the removed `copy` did. The assertions are unchanged, and one test is new. |
| `crates/reader/src/budget.rs` | Stricter | The old assertion stays, and the pool's total is checked before and after it. |
| `crates/fuzz`, `scripts/fuzz`, `scripts/test`, `scripts/checks/cut_office.py`, `.config/nextest.toml` | As strict | They gain targets, packages, a measurement and a priority, and lose nothing. Nothing in `audit/` changed. |

## Changes between 990f25c7 and d652dc00

| File | Verdict | Why |
|---|---|---|
| `databases/outdated.rs` | Weaker in two places | `databases/foreign.rs` replaces it, and is stricter wherever W106 demands a conflict, since it checks both readings. But no test now applies a later log to a copy that was made within the drive, which W106 still demands at version 1. `w106_a_later_log_is_applied_to_a_plain_copy_of_its_database` should come back. The cases of an outgrown journal and of a connection that stayed open rightly lost their old outcome, but gained no new one. They should join `limit_w91_*`, compared with a local disk. |
| `smb/clients.rs` | Weaker in one place | W60 and O140 now require conflicts, and the tests of U1 and O161 moved to `smb/limits.rs` with a control. But the notice is now required only when the release is held back. `w60_nor_is_the_half_the_version_if_its_release_is_prompt` should also require that the author is told, as S16 says. |
| `released/mod.rs` | Stricter | Each loop became one test for each archive, with the same assertions. No archive was dropped, and one was added. |
| `released/saves.rs` | Stricter | The three old archives run all three tests. The new one runs the two that apply to it. |
| `collecting/holding.rs` | As strict | A purge is now reported as pending instead of being refused, as E4 says, and the copy must still be whole. The refused offline copy became a copy that must outlast a purge, in `purging/moved.rs`, so G6's last clause is out of date. The failing `dd` moved to `failed_reads.rs`, which requires the last save. E19's known bug became two tests of the right outcome. |
| `purging/moved.rs` | As strict | The larger bucket and the held blocks follow from E4, and the old final sizes are still required once the purge finishes. Operations that used to be refused must now keep every byte. The removed sleep waited for the narrowing of a loan, which workstations no longer do. |
| `enrolment/ending.rs` | Stricter | The known bugs of V19 and A38 became tests of the refusals. Unsent saves must still arrive, and an unrecorded revocation must exit with 1. |
| `writers/large_calls.rs` | Stricter | `RWF_NOAPPEND` must be refused, as W86 says. W89 keeps its assertion and gains a control on a local disk. |
| `watching/mod.rs` | Stricter | The watchdog's assertions are unchanged. F15's known bug became three tests of the right outcome in `watching/open_files.rs`. |
| `crates/sim/tests/seeds.rs` | As strict | The scenarios, planted bugs, seeds and assertions are the same, with one test for each case. |
| `crates/drive/tests/rules/lost_access.rs` | Stricter | A42 forbids the offline moves that were removed, so the fixture reaches that state by lost history. Work must no longer follow its folder into an open project, and H42 shows its two histories. |

## The last edits to two named tests

| File | Verdict | Why |
|---|---|---|
| `collecting.rs` (`g2_*`) | As strict | Version 4 may outlast its round only if the hub reports one version as held by its author or as due. One more round must then leave version 5 as the oldest, as the original required. Every round is still verified. |
| `smb.rs` (`w76_*`) | As strict | The stand-in for Samba now prints without buffering. The steps and the expected output are unchanged. |
| `audit/drills/wire.py` | As strict | The hub's protocol now has the release in its name, so the stranger offers that name too. |
| `audit/drills/tools.py` | Weaker at first | A second import now brings what changed only at the source. The reviewer asked that another source be tried over an untouched file, and that the conflict and its side be checked. Both were added. |

## What was done about it

The launcher now logs every unplanned ending, and chaos, the fleet and the tests' harness fail on that line. `lab kill` signals the worker too, and `o19` allows its own signal.

`x3` stays as changed. The previous release imported a private folder of the importer's own, such as one that `mktemp -d` has made, and the report now says who can read it. Another person's is still refused.

`w106_a_later_log_is_applied_to_a_plain_copy_of_its_database` is back with its four cases, and also requires that no conflict opens. The outgrown journal and the connection that stayed open are now
`limit_w91_so_does_*`, which require the rows that a local disk gives, and the right rows at version 1. `w60_nor_is_the_half_the_version_if_its_release_is_prompt` requires the notice that goes with its outcome.
The product needed no change for any of them, and each passed 100 times on an overloaded machine.

The `cut_office` fixture stays as it is. Offline, no list of colleagues ever gains a desk, by design, so waiting for only one desk would bring back the failure of one run in twenty.
What a desk can learn in a cut is where its colleagues are. `a_lock_has_one_holder_*` and `a_desk_that_was_off_*` require that, of a desk that starts without the hub.
