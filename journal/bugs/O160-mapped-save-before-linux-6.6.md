# O160: before Linux 6.6, a stale save through a mapping wins

**Seen.** An independent test of the clients had a program store its outdated buffer through a new mapping. It replaced a colleague's version untold, on a real 6.1 too.

**Cause.** `is_fault` in `mount/src/volume/loading.rs` needs direct reads, which a writer lacks there, so the stores' page faults count as a load.

**Open.** It has no fix and no test yet.
