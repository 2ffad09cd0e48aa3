# O32: a step of the clock turned a conflict into an overwrite

**Seen.** A user found a file missing, a colleague made it, and the clock stepped an hour forward. The user's `cp` then
replaced it.

**Cause.** The ten minutes of a miss ran on the wall clock, as they must outlast a restart.

**Fix.** The drive adds up how far the wall clock jumps against the steady one, keeps that on disk, and takes it out of each
miss's term.

A clock is most often set while the machine starts, which that did not see. So the time between two runs counts as a jump too.

**Test.** `guard::o32_*`, `outliving::o32_*`.

**Cost.** One row, written at most once a minute. Time asleep or stopped does not count towards the ten minutes, nor does idle time just
before a stop.
