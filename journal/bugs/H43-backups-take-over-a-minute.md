# H43: a commit could wait over a minute for a backup (open for large hubs)

**Cause.** The next backup began a minute after the last had ended. A commit that just missed one waited for that, and for both backups.

**Fix.** Backups begin 50 s apart. The test checks the schedule's arithmetic only, and was written with the fix.

**Left.** Each backup is whole, and the hub rests a second for every 4 MiB of it. Past about 200 MiB that is over a minute. Dropping the rest would not close it, since a large enough backup takes
over a minute to send. It needs backups of the log alone, which were not tried. Workstations keep their changes until a backup has them.

**Tests.** `backup::schedule::tests::h43_*` and `known_bug_h43_*`.

**Cost.** A fifth more backups while the hub is busy.
