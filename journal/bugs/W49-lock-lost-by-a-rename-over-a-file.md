# W49: a lock did not follow a rename over another file

**How it showed.** Ann locks `new` and renames it over `pid`. Bob's `flock -n pid` succeeds.

**Found by.** An independent tester of the promises.

**Cause.** Locks go by file id. That rename is a save to the other file, and the lease stayed on the one in the trash. Locking again also forgot the first lease, which was then renewed for ever.

**Fix.** A locked node that comes to be another file is owed that file's lock, which is asked for in the batch that carries the rename. It keeps its old lock until it is unlocked.

**Test.** `lock_waits::w49_*`. The first was seen to fail before.

**Limit.** A colleague who has locked the replaced file keeps the name's lock, as there is one for each file and not for each version. The renamer is told.
