# Y40: `hub restore` moved the studio to a release that was only installed

**Found by** an independent test of release 1. Every workstation followed, the store was shut out, and nothing committed.

**Cause.** A new folder names no release, so the newest program runs there.

**Fix.** A backup records its writer's release, and a new release makes one at once. A restore into a new folder is refused if the last backup is of an earlier release that is still installed, and names that program.
If it is not installed, the operator has no other program, so the restore goes on.

**Test.** `following_releases::y40_*`.

**Left.** Saves that 990f25c7 queued behind a folder's move to another project are still refused after the upgrade. They must wait for that move, which their rows do not mark. That was not attempted.
