# Y40: `hub restore` moved the studio to a release that was only installed

**Found by** an independent test of release 1. Every workstation followed, the store was shut out, and nothing committed.

**Cause.** A new folder names no release, so the newest program runs there.

**Fix.** A backup records its writer's release, and a new release makes one at once. A restore into a new folder is refused if the last backup is of an earlier release that is still installed, and names that program.
If it is not installed, the operator has no other program, so the restore goes on.

**Test.** `following_releases::y40_*`.

## Saves behind a move to another project

**Showed.** 990f25c7 let saves follow such a move into the queue. They overtook it, and the upgraded hub refused them.

**Fix.** Its rows do not mark that move, so a workstation finds it as it starts, by where its two folders are. What is queued under it then waits for it. Marking it as today's moves are marked would have refused new work there until the hub answered.

**Test.** `crossing::y40_*` in the drive's rules.
