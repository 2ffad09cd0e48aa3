# W49: a lock did not follow a rename over another file (partly fixed)

**How it showed.** Ann locks `new` and renames it over `pid`. Bob's `flock -n pid` succeeds.

**Found by.** An independent tester of the promises.

**Cause.** Locks go by file id. That rename is a save to the other file, and the lease stayed on the one in the trash. Locking again also forgot the first lease, which was then renewed for ever.

**Fix.** A locked node that comes to be another file is owed that file's lock, which is asked for in the batch that carries the rename. It keeps its old lock until it is unlocked.

**Test.** `lock_waits::w49_*`. The first was seen to fail before.

**Left.** A colleague who has locked the replaced file keeps the name's lock, and the renamer's then holds on its own workstation only (`known_bug_w49_*`). The renamer is told.
The hub has one lock for each file, which is what keeps a name locked while its holder saves by renaming. Taking it from the colleague would only turn the fault round, and asking again would race with the next waiter.
Locks by version would be needed, in the hub and in every grant that a workstation makes by itself. The base check still turns a clash into a conflict.
