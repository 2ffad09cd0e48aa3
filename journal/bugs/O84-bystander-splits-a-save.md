# O84: another program's unlock, or `rushes sync`, split a prompt save

**How it showed.** A program unlinked `shot.prj` and opened the new one 0.1 s later. In between, another released a lock on a file beside it, or ran
`rushes sync`. Colleagues found no file until the save ended, and if its program was killed, the half became the current version.

**Found by.** An independent tester of the promises, in a run under load. 87b3e4c does it too.

**Cause.** Those events cut every delay nearby to 100 ms, also that of a step which awaits a refill.

**Fix.** Such a step keeps its two seconds. Only its own process ends them, by letting go of a lock or removing a lock file, and so does a stop of the mount.

**Cost.** Up to two seconds after an unlink or a rename: for `rushes sync` and the commands that first wait for this machine's saves, for a lock on the
renamed file, and for a lock's passing on when another process made the step, as in `flock L mv a b`.

**Not kept.** Letting an ancestor's unlock end the wait would spare scripts that. But its child may be in mid-save, as in the tester's own case.

**Test.** `bystanders::o84_*`.
