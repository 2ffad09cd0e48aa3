# O160: before Linux 6.6, a stale save through a mapping wins

**Seen.** An independent test of the clients had a program store its outdated buffer through a new mapping. It replaced a colleague's version untold, on a real 6.1 too.

**Cause.** `is_fault` in `mount/src/volume/loading.rs` needs direct reads, which a writer lacks there, so the stores' page faults count as a load.

**Fix.** There the mount looks at the mappings of the thread that a writer's fill is for. Once the file may be mapped, that writer's fills are peeks, as on later kernels.

**Test.** `loading::o160_*`, which hides the newer abilities from the mount, and failed before. It has not been run on a real 6.1.

**Cost.** On those kernels, one read of `/proc` for each of a writer's fills. A writer that maps a file first and then loads it with `read` may get a needless conflict.
