# O84: another program's unlock, or `rushes sync`, splits a prompt save (fixed for `sync`)

**How it showed.** A program unlinked `shot.prj` and opened the new one 0.1 s later. In between, another released a lock on a file beside it, or ran
`rushes sync`. Colleagues found no file until the save ended, and if its program was killed, the half became the current version.

**Found by.** An independent tester of the promises, in a run under load. 87b3e4c does it too.

**Cause.** Those events cut every delay nearby to 100 ms, also that of a step which awaits a refill.

**Fix.** `sync` and the other commands let such a step keep its two seconds. So they take up to that long after an unlink or a rename.
A refill that opens meanwhile takes the step back, as one just before the `sync` always did. Colleagues then see the old file until the new one is saved.

**Tried, and undone.** For a quarter of an hour a release waited too, unless the step's own process held the lock. An independent tester broke that twice
with `flock L mv job taken`. A refill within the two seconds took the step back, so the next holder found the old job. And a script that took the lock
once a second took each release back, and kept colleagues out for good.

**Left.** A release must follow the removals made under its lock, and the calls do not show whether a removal is one of those or half of a save: in both
a child of the holder may have made it. Knowing that the child has exited would tell most apart, but not `rm f; cp g f`. A split needs over 100 ms between the steps,
and the last save stays in history.

**Tests.** `bystanders::o84_*` and `known_bug_o84_*`.
