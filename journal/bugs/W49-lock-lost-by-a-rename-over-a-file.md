# W49: a lock did not follow a rename over another file

**How it showed.** Ann locks `new` and renames it over `pid`. Bob's `flock -n pid` succeeds.

**Found by.** An independent tester of the promises.

**Cause.** Locks go by file id. That rename is a save to the other file, and the lease stayed on the one in the trash. Locking again also forgot the first lease, which was then renewed for ever.

**Fix.** A locked node that comes to be another file is owed that file's lock, which is asked for in the batch that carries the rename. It keeps its old lock until it is unlocked.

**Test.** `lock_waits::w49_*`. The first was seen to fail before.

**Over a file that a colleague has locked.** The hub refused the renamer, whose lock then held on its own workstation only. Now a lease records the version that it was granted on, and
the request that follows such a rename passes leases on earlier versions. Both then stand, so the next locker waits for both. A workstation that holds a lock grants no more by itself
once a colleague's version has come: it asks the hub again. Saving or renaming an unlocked file passes no lock. The studio's test and `locks::w49_a_lock_on_*` in the drive's rules failed before.

**Mended.** An independent tester renamed the file before its first save. The request then names the old version, passes nothing, and was not made again. Now it is, with the save
(`locks::w49_a_lock_that_is_renamed_*`, which failed before). Until then the lock holds on its own workstation only, as in [W45](W45-lock-never-reaches-the-hub.md), and its holder is told.

**Cost.** One round trip for the first lock after a colleague has saved a file that is locked here.
