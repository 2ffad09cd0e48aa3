# Making the tests quick, and a good commit pass them

The full check took 25 to 40 minutes on 32 cores, and had refused five of the last eight commits, each for other tests.
The studio tests ran 16 at a time on about four cores' worth of work, the linters, the build and the audit ran in series,
and a wait that timed out said only what it had been waiting for.

## What was changed

| Change | Why |
|---|---|
| Each studio test has its own network, mounts, process ids and `/dev/shm` | Tests took each other's ports, and a new mount namespace kept other labs' mounts alive |
| A studio test counts as one thread, and the longest go first | The mean one uses 0.4 of a core |
| One test for each scenario, planted bug and released archive | The simulator's two long tests took 237 s and 127 s on one thread each, and the archives' longest 140 s |
| The audit's drills run six at a time, and the audit beside the tests | The drills were four minutes in series |
| The linters and the installation run beside the build | The build's tail uses few cores |
| A failure prints what was last seen and each node's status. An unsent signal fails its test | A node that aborted as it exited left only an exit status |

Three faults of the product were mended too: the abort at exit, blocks that early sealing passed over, and uploads that were sent twice
when a store was left. Each has a file in [bugs](bugs).

## Options that were not taken

- **Retrying** would hide the product's faults, which most rare failures have been.
- **A runner for every test binary.** Only the studio tests need root, so nextest's wrapper is set for those alone, and `scripts/quick` needs none.
- **Keeping the tests that run alone in the same nextest run.** The audit could then not know when to start, and would have run beside them.

## What went wrong

- **Process ids of its own made a new race.** libfaketime names its shared memory after the process id, and `/dev/shm` was still common to all.
  The very first test failed on it.
- **Drills in folders of their own** lay one level deeper, where another account could not enter. The drill's own control caught that.
- **`a_commit_looks_only_*` counted hedges as a second walk.** In 40 runs at a load near 200, an inherited block was asked for twice only when the store had counted a hedge: up to 11 of 28 lookups.
  The first mend allowed as many repeats as the store had counted, but that was up to 45, which would have let a second walk pass.
  The store now traces each request once, the old bound applies to that trace, and repeats on the wire may add half.
- **The first archives of 990f25c7 were 5 MB each.** Two new reserves of noise in the bucket had to be blanked as the first already was.

## Every run

The load is the machine's load average, on 32 cores. The first runs shared it with eight builds.

| Commit | Tests | Load | Time | Failed |
|---|---|---|---|---|
| Before 6e003e36 | 1,325: the studio's, less those that run alone, and the simulator's | 150 to 215 | 1,847 s | The race in `/dev/shm`; a deliberate abort that was not yet declared; leaving a store; the hedges above |
| d1b17ad2 | 2,984: all but those that run alone | 150 to 220 | 1,395 s | Five from new rules meeting old tests or each other, of which two were the product's; the queue's version in a test; a wrong test of backups; the hedges' mend, which matched no block; `n5_*` timed out; `known_bug_D20_*` did not show |
| f5bac857 | The audit | About 200 | 206 s | Cases and a drill that expected the old rules; the deeper folder |
| cd235c7a | The first 800 or so, and then stopped for the full check | 80 to 115 | | Two purge tests that moved a folder between projects offline |
| fa9c9c32 | Everything, from a fresh clone | Its own | 928 s | `known_bug_D20_*` again, and `f3_opens_go_on_*` |
| e68a5840 | The same | Its own | 887 s | `h22_*_jumps_back_*`, which reserved just after an override, before every workstation had reported. It now waits for that |
| 9b08aa06 | The same, on a new machine | About 100, with builds beside it | 1,078 s | `s17_seeded_*`, which had found [a half-saved transaction](bugs/W113-half-a-journalless-transaction.md); `g2_lan_first_*`, which did not allow for a hold that the product rightly keeps |
| b7132dac | 1,151 of the studio's | 70 to 170 | 817 s | Two from new rules for stores, one of them the product's; the cache's benchmark, whose made-up blocks were dropped after a second |
| 0849f8b1 | Everything, from a fresh clone, with few variables set | Its own, and one build | 942 s | `w76_*`, which passed only where `PYTHONUNBUFFERED` was set |
| 7062a665 | Everything, from a fresh clone, stopped at the first failure | Its own | | `r7_*_very_slow`, by 7 ms: see [two slow peers](bugs/D116-two-slow-peers-add-up.md) |
| b5a73ae1 | Everything, from a fresh clone | Its own, and a few tests at the end | 857 s | `two_hundred_streams_*`, by 2.5 MiB. It was [a slow disk](bugs/D117-two-hundred-streams-memory.md) |

The run of fa9c9c32 spent 254 s on the build with the linters beside it, 116 s on the tests that run alone, and 558 s on the rest with the audit beside them.
The last to end were long tests whose names come late in the alphabet, so those now start first too.

`n5_*` makes 100,000 files, and had taken 576 s of its 600 in the first run. It was not changed.

`known_bug_D20_*` was first put down to the load, which was wrong. Its set-up had a child process load the file, so that others would read it through the page cache.
Only a process's own or an ancestor's load does that now, so the bug was out of the test's reach. The test's own process now loads the file.

`f3_opens_go_on_*` waited for a restarted hub to serve with no store, which a replica no longer does. It had passed once since, probably because the workstation had yet to notice the restart.
It now reaches the same state by a change of leader, and a second test has the restart.

## Three more chance failures

- **`w91_an_old_journal_*`** failed with "attempt to write a readonly database". The mount had set the journal aside, but the kernel was told in the background, and SQLite still found the name.
  With other lookups in the folder that happened 18 times in 40. The read or lock that sets a journal aside now waits until the kernel has dropped its name, and it happened in none of 40.
  A second connection that comes within that moment does not wait.
- **`the_cache_gives_way_*`** met a full disk just after the cache had shrunk. By the code, a cache evicted all that it had to before it punched its first hole. It now punches as it goes.
  `a_shrinking_cache_frees_*` failed before. The studio test's own failure was not seen again, in 30 runs without the change.
- **The cache's benchmark** waited to see every made-up block listed, while the scrub discards one every two seconds. It now allows for as many as the scrub has counted.

`n5_*` was profiled at a load of 110, with 32,000 files. Each took 3 ms, of which 1.9 were the workstation's processor, and no function of ours had over 1.5% of that. Nothing was changed.
