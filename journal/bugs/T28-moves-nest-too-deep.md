# T28: moves nested folders past the limit

**Seen.** Three chains of 1,500 folders were moved into each other, and `restore --at` then failed for the whole project.

**Cause.** Only `mkdir` checked the depth, and a walk refused its own cursor beyond twice the limit.

**Fix.** A move that would take any folder past 2,048, in the trash or not, is refused (`ledger/src/apply/depth.rs`). Scanning every
moved tree would stop the hub for a large one. So each folder has a bound on its height, which only rises, and the hub looks inside
only where that bound does not fit. Folders of earlier releases have none, so walks no longer have a limit of their own.

**Tests.** `depth::t28_*` in the ledger's rules.

**Cost.** Row `T`, for each folder that has folders. The workstation does not know the height, so `rename` succeeds and is then undone, with a notice.
