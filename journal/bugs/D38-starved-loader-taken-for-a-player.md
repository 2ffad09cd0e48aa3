# D38: a loader that waits for a processor is taken for a player

**Seen.** `a_long_read_that_begins_late_*` failed 5 runs of 11 at nice 8 on two cores of a machine with a load of 100: the other readers
got 1 or 2 MiB each. On four cores or all, under the same load, it passed 13 of 13.

**Cause.** Traced with `rushes_reader::file=trace`. The first 52 MiB are due now, by design, and the test passes on the rest being due at a
share. In the failures those were due by a time. While a stream is fed, all that it waits for is a processor, between reads. That counts
as rest, and a quarter of the time at rest makes a player. A player is fed first, so it stays one.

**Left.** The times of the reads are those of a player that decodes, so no rule on them can tell the two apart. Ignoring pauses within a
first frame would not do: half a second of them makes it a clip, which is paced afresh. A fix needs the scheduler's run delay, of both the
program's thread and the mount's. That was not built, and so there is no input for a deterministic test. It costs other loaders their
share while the read lasts, and no byte is wrong.
