# T51: undeleting a folder that an early release had deleted revived too much

**Found by.** A lead from an earlier check of upgrades.

**Seen.** `rushes restore` of a folder that 8cbe9d0 had deleted also brought back files that had been deleted from it long before.

**Cause.** That release did not record where a folder's deletion began, so everything below counted as part of it.

**Fix.** For such a folder, it is the run of deletions by the same workstation that led up to it. A pause of over a minute ends the run, unless that workstation did nothing else in between, as in an outage.

**Test.** `t51_*` in the workstation's `restore.rs`.

**Limit.** It is a guess, as it is for later releases. What it leaves out is still in the trash.
