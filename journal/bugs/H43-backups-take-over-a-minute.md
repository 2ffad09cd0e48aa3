# H43: a commit could wait over a minute for a backup

**Found by.** The check of the promises against the manual.

**Cause.** The next backup began a minute after the last had ended. Each is whole, and the hub rests a second for every 4 MiB of it, so past about 200 MiB no schedule could keep the promise.

**Fix.** Backups begin 50 s apart. Whenever the bucket was last level 30 s ago, the leader also sends the log entries since, sealed and read back as a backup is (`hub/src/backup/shipping.rs`).
A restore applies them to the newest backup. Each entry carries the position before it, so none is applied to another history. A stretch that cannot be read ends the replay, and the command says so.
A slot is used again once a backup covers it.

**Tests.** `backup::later_log::h43_*` holds every whole backup up for ten minutes, and failed before. `backup::schedule::tests::h43_*` checks the schedule. No hub of that size was run.

**Limit.** The log needs a backup of its own generation to follow, so after a restore or an override the first whole one must end. Workstations keep their changes until a whole backup has them, as before.

**Cost.** A fifth more backups while the hub is busy, and its log goes to the bucket as well.

**Since [the log is in the bucket](../one-way-to-recover.md).** The bucket has each commit before it is confirmed, so backups are daily. Tests: `backup::later_log::h43_*`.
