# O9: copying a folder back overwrote after a minute

**Seen.** After `rm -r cut; cp -r ~/cut cut`, each file that the copy reached after a minute replaced a colleague's save
silently.

**Cause.** A user's base expired a minute after this workstation emptied the name.

**Fix.** Being behind does not expire, and is looked for in the folders that had the path before. One case still starts
afresh: a minute after a person has *renamed* a file, as when rotating a log, a new file at that name takes nothing away. It
commits, and the colleague is told.

**Test.** `guard::o9_*`, `refilling::c5_a_users_base_outlives_*`.

**Cost.** Deleting a file and waiting no longer gets round a conflict. Reading it does.

**Found afterwards.** If the folder was made and removed once more in between, the copy only gave a notice: the hub was asked to check the latest
former folder, which never had the file. It now checks the latest in which the name was used (`outliving::o9_*`).
