# O84: another program's unlock, or `rushes sync`, splits a prompt save

**How it showed.** A program unlinked `shot.prj` and opened the new one 0.1 s later. In between, another released a lock on a file beside it, or ran
`rushes sync`. Colleagues found no file until the save ended, and if its program was killed, the half became the current version.

**Found by.** An independent tester of the promises, in a run under load. 87b3e4c does it too.

**Cause.** Those events cut every delay nearby to 100 ms, also that of a step which awaits a refill.

**Fix.** `sync` and the other commands let such a step keep its two seconds. So they take up to that long after an unlink or a rename.
A refill that opens meanwhile takes the step back, as one just before the `sync` always did. Colleagues then see the old file until the new one is saved.

**Tried, and undone.** For a quarter of an hour a release waited too, unless the step's own process held the lock. An independent tester broke that twice
with `flock L mv job taken`. A refill within the two seconds took the step back, so the next holder found the old job. And a script that took the lock
once a second took each release back, and kept colleagues out for good.

**Second fix.** A step is cut short by the release of a `flock` or `fcntl` lock only if its process, or an ancestor, had an exclusive lock when it was made.
Any other keeps its two seconds, and the release waits behind it. From then on only that very process can take it back: another's refill sends it, as the release would have.
Both of the tester's scripts pass, the second because a busy workstation now [lets a waiting colleague in](W62-busy-locker-starves-colleagues.md).

**Cost.** A lock passes on up to two seconds later if a program without a lock has just removed or renamed a file beside it. `flock -n` elsewhere fails for that long.

**Left.**

| Case | Why |
|---|---|
| The saver or an ancestor has a lock, as in the first tester's script | The calls are those of a worker that takes a job under its parent's lock, and writes the next. The next holder must find the old job gone. Only holding the lock until the refill is saved would serve both, and a file can stay open for days |
| The release is the removal of a lock file | Nothing says who holds that: `mkdir q.lock; mv job taken; rmdir q.lock` is three strangers. Waiting for every step is what was undone, as the hub does not know who is waiting for a name |
| The lock is SQLite's | It waited too at first. An independent tester showed that one `rm` beside a database then gave colleagues "database is locked" for two seconds, so that was undone. Passing the step instead would show a row before the rename that it records |
| Two commands make the save, as in `rm f; cp g f` | The second cannot be told from a stranger's new file |
| Someone locks the renamed file | The hub locks only what it has |

A split needs over 100 ms between the steps, and the last save stays in history.

**Tests.** `bystanders::o84_*`, of which the two for the second fix failed before it, and `known_bug_o43_*`.

**`sync` during a refill.** After `mv f g`, while another program is writing a new `f`, `sync` succeeds at once. That was tried for three kinds of rename and for `rm`. Colleagues then have `g` and the old `f`, and the new
one when it is closed. That is within the promises: the step has become part of a save that is still open, and `sync` sends only what has been saved.

**Third fix.** A file that a process makes where it or an ancestor removed one is a replacement, even if the removal has been sent. So its half is kept as unfinished, in the old file's history. The name stays empty,
and what is left of the cases above is [O43](O43-slow-save-shows-no-file.md). The prototype's three lines exempted only locks. By reading, that would also have lost a killed service's log after each slow rotation, and
a local journal after a crash, so a file that is opened to append, stays on the workstation or has a temporary name is exempt too. The half of `rm f; cp g f` is still a new file, with a notice, once the removal has gone.
