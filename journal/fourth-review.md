# A fourth review of changes to tests and to the product

The reviewer had not written any of these changes, and only read them: nothing was compiled or run. The review covers 970b66c2 to 43ec88b8. Each change to a test is judged against the rule that a test may be replaced only by one as strict. Paths without a crate are under `crates/rushes/tests/studio`.

## Changes to existing tests and checkers

| File | Verdict | Why |
|---|---|---|
| `scripts/checks/takeover.py` | Weaker, and the old check was wrong | It now allows EIO from a lock holder's `read` and `close` if the mount crashed while that file was open to write. The manual already promised that EIO at 970b66c2, and the old check failed on it. The lock call must still succeed, a restart excuses nothing, and the times that show two holders are unchanged. No holder in it opens its file only to read, which would have to go on without an error. |
| `crates/sim/src/checkers/salvage.rs` | Weaker at first, and now only where the old check was wrong | d9aaff37 kept one order for each folder in every recovered file, so one file's saves under two ids of its folder could come back in either order. Since 8f4916d1 it does that only where two files have met in a conflict of both being created. Each save must still come back once, or be named as lost. |
| `crates/sim/src/checkers/one_order.rs`, `crates/sim/src/editing` | As strict | A save on a version that was read before a lost rename or deletion may now conflict, as H41 says. The same saves may no longer replace that version, so one required outcome has taken the place of another. |
| `crates/sim/src/checkers/owners.rs` | As strict | A side at a temporary name is judged when it is dropped, by the rule for every other side. It used to be judged when its last backup went. The rule itself is unchanged. |
| `truthful.rs` | As strict | The first import after the importer's own deletion must now fail, as T3 says. The next must pass and bring nothing, and the old conflict is still required. |
| `databases/foreign.rs`, `smb.rs`, `smb/clients.rs` | Stricter | These restore the three tests that the third review found weaker. The helpers that were split keep their steps. |
| `crates/drive/tests/rules/locks/office/interleavings.rs` | Stricter | The three old tests keep their seeds, steps and random draws, since only a slow hub makes batches or draws more. Two new tests have a slow hub, and require that no lock is left. |
| `crates/lab/src/studio/faults.rs`, `mod.rs`, `state.rs` | As strict | Only a signal that the lab sent to that very run is excused, and the list is emptied when the run ends. |
| `crates/lab/src/studio/start.rs` | As strict | The disks of `lab up --tmpfs` keep their sizes, and have small pages as they once had. That hides W87 on huge pages, which its record lists as left. |
| `crates/lab/src/fleet` | As strict | A morning ends early only on a signal, and frames of noise are optional. They carry the same hash. |
| `scripts/checks/hunt.py` | Stricter | A run in which no test ran is now a failure. |
| `scripts/rivals/systems.py` | As strict | The cache box's copies are still checked, after the clock has stopped. Its readers now write to their disks, so its times cannot be compared with earlier ones. |
| `takeover.rs`, `cut_office.rs`, `support/mapping.rs`, `crates/fuzz`, `scripts/apart`, `.config/nextest.toml` | As strict | The old tests have their old assertions. These gain tests, a comment, a helper, a field and a folder's mode. Nothing in `audit/` changed. |

## Whether a new test can fail by chance

| Test | Finding |
|---|---|
| `ephemeral::w120_*` | It could at first. The mount had 500 ms to look at the process, and Linux could write 3 MiB back before the program ended. The look now has 10 seconds, the test stores 8 KiB and unmaps at once, and it runs alone. |
| `takeover::stores_through_a_mapping_*` | No race was found. Its page is locked in memory, the new process drops only attributes and names, and the test waits for the notice. |
| `takeover::the_lab_knows_its_own_signal_*`, `writers::w24_a_time_set_*`, `takeover::a_restart_is_refused_*`, `import::t3_*`, `ephemeral::w119_*`, and the known bugs of W86 and W118 | No race was found. None rests on a sleep or on a short time limit. |
| The new tests of the drive, the ledger, staging and the workstation | They use fixed seeds, a simulated or paused clock, or no clock. |

The smaller `w120_*` covers less than its first form did. Its two pages go back in one request, and by `munmap`. So no test now shows that the last of several write-backs is the one that saves, or that an exit waits.

## The product

No change was found that loses work, gives a wrong answer, hangs or gives a lock two holders.

- **The log of 990f25c7 replays to the same rows.** The removal of abandoned names and the keeping of links through a restore apply only from the eighth edition. The new history row in `set_project` has no such guard, but that release has no action that reaches it.
- **Its rows and queues still decode.** `Submission::abandoned` has a default, the import's new field is optional, and `Action::Abandon` is a new variant in an encoding that goes by names. The table of abandoned names has a prefix of its own. The renamed field of a lock's question is in a protocol that 990f25c7 lacks.
- **The hub removes an abandoned name narrowly.** It must be that very version, have no blocks, no children and no conflict, be outside another's reservation, and be asked for by an editor.
- **The new waits have limits.** A colleague that is restarting gets five seconds, and is then passed over, as the manual says. A rehearsal gets 30. A link and a last write-back on a node wait as any save there does.
- **A write-back on a node can now stall for 10 seconds.** That happens if the look at the process waits for a thread that is waiting for that write-back. It could recur in a program with several threads that stores through a mapping after `close`. It was not tried.
- **Unwritten handles give EIO after a crash again.** The attempt to let them go on has been taken out whole, and the lock test beside it has its old form.

