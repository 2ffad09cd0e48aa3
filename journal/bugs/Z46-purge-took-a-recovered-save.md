# Z46: a purge of another project destroyed a recovered save that was held

**Found by** a tester. After `hub restore --backup`, a recovered save waited for a grant that had been lost too. A purge of an unrelated project deleted its blocks.

**Cause.** A workstation's held contents only kept versions from expiring, and no version had this one.

**Fix.** The collector counts them as live (`Query::HeldRoots`). Contents that a purge spares are left out, so that `admin let-go --purge` still ends that purge.

**Test.** `keeping::pending::z46_*`.

**Cost.** Each count reads the indexes of what workstations have open or unsent.
