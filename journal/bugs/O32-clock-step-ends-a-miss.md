# O32: a step of the clock turned a conflict into an overwrite

**Seen.** A user found a file missing, a colleague made it, and the clock stepped an hour forward. The user's `cp` then
replaced it.

**Cause.** The ten minutes of a miss ran on the wall clock, as they must outlast a restart.

**Fix.** The drive adds up how far the wall clock jumps against the steady one, keeps that on disk, and takes it out of each
miss's term.

**Test.** `guard::o32_*`.

**Cost.** One row. Time asleep does not count towards the ten minutes. A step made while the mount is stopped still does.
