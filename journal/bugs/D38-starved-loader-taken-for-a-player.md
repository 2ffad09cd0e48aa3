# D38: a loader that waits for a processor was taken for a player

**Found by.** `a_long_read_that_begins_late_*`, at nice 8 on two cores of a loaded machine: the other readers got 1 or 2 MiB each.

**Cause.** Traced with `rushes_reader::file=trace`. Two things counted as a player's rest.

- Waiting for a processor between reads, by the program's thread and by the mount's.
- The time between opening a frame and first reading it. The test fills a buffer then, and 100 ms earned five seconds as a player.

**Fix.** Once a file has needed the uplink, each direct read looks at both threads' run delay in `/proc` (`reader/src/stalls.rs`), and that counts as
waiting. A sequence's pace begins at its first read.

| On two cores | Runs | Failed |
|---|---|---|
| Before | 8 | 4 |
| The run delay alone | 13 | 6 |
| The first read alone | 14 | 8 |
| Both | 14 | 0 |

**Test.** `a_pause_before_its_first_read_*`, which was seen to fail, and `pauses_make_a_player_only_if_*`, whose input is new.

**Cost.** Two small reads of `/proc` for each such read. A player that is so starved that it never rests is served as a copy, after its five seconds' grace.

**Limit.** Reads through the page cache are not measured, nor any on a kernel without `schedstat`.
