# D66: a purge spares a finished draft's blocks, and calls them shared

**How it showed.** A workstation with an 80 MiB disk saved and archived 90 MiB, and was killed. The project was deleted and purged. 65 MiB stayed in the bucket,
reported as blocks that "other versions have too". A later purge, after the machine had been back for 34 s, took them.

**Found by.** An independent tester.

**Cause.** A draft that frees its disk holds its blocks at the hub. Its workstation ends that hold up to 30 s after the save. The hold names no project, so a purge cannot end it.
Once it ends, the blocks are orphans, which go only when a round lists their part of the bucket.

**Open,** for lack of time. A hold should name its file, so that a purge can end it. Until then the report should count held blocks apart.
