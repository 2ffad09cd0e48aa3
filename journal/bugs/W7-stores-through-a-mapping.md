# W7: Stores through a mapping were not seen by the next open, and zeros were committed

**How it showed.** open, mmap, close, store, munmap: the next open read the old bytes, and a rename committed the
zeros of `ftruncate`.

**Cause.** That save is made at the release, which nobody waited for. The `close` before the stores had marked the
zeros as a save.

**Fix.** A `close` that leaves a shared mapping, with nothing written yet, is no save. Lookups, opens and renames wait
for a release after pages are written back, and for its snapshot. A mapper's death is noticed as its pages are written
back, and cuts its replacement short.

**Test.** `writers::w7_*` and `cut_short::w7_*`.

**Found later** (`cut_short::closes::w7_*`). Zeros were still committed for a file that was sized by writing its last byte, or closed
among many descriptors or beside a second open. Zeros past the end now count as sizing, and a doubtful `close` looks for mappings too.
A fork that was killed after its mapper had gone had its half saved: the mount now looks for a dying process of that name.

**Cost.** The last `close` of a read-write descriptor reads `/proc/PID/maps`. If the kernel writes pages back while
the mapping stays, lookups of that file wait up to half a second after the last page, and 20 seconds in all. Data that
was written before the `close` is still a save.
