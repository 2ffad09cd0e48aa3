# H42: a restore lost some administrators' changes (open in part)

**How it showed.** Rights that were given, broken reservations, warm orders, and changes made in the console did not come back if they came after the backup.
A broken reservation was in force again, and its holder could take back one whose grant was lost too.

**Found by.** The check of the promises against the manual.

**Cause.** Only what goes through a workstation's queue is remembered there. The bucket's register had only revocations and rights.

**Fix.** Such a change is answered once the bucket has the log up to it, and a restore applies that log ([H43](H43-backups-take-over-a-minute.md)). So each
comes back in its place, after the project or conflict that it names, with no rule for merging. Reservations that were broken, or ended with their holder's access, are also in the register, which holds after every kind of loss.

**Tests.** `backup::later_log::h42_*`, which failed before, `console::honest::h42_*` and `restored_faults::reservations::h42_*`.

**Later.** `override --alone`, and a lone replica at every start, take the bucket's backup and log before they write anything of their own ([H68](H68-override-strands-backed-up-work.md)).

A lone replica that started with no store does so when one answers, if it has confirmed nothing since (`h42_so_it_does_*`).

**Left.** If it has, or was overridden with no store, the two histories cannot be joined: H68 has the argument.
With `--backup` the admin has asked for the earlier state. What was taken away stays away in both; what was given must be repeated (`known_bug_h42_*`).

**Rejected.** Giving rights back from the register. Registers of two lost histories have no order, and a replica that went back unknowingly may since have taken a right away, or been told to and found nothing to take.
Giving would then undo that. A grant that must be repeated is the smaller harm.

**Cost.** Those commands wait for the bucket, and take 3 s while no store answers.

**Since [the log is in the bucket](../one-way-to-recover.md).** A restore or an override has every confirmed change. This is left only after `--backup` or `--accept-loss`, or if the bucket goes back too. Tests: `backup::destroyed`, `backup::later_log`.

**Looked at again,** with H12 and H41. Once the hub's disks and the bucket have both gone back, only workstations know of a reservation, and none knows of a grant. A returning holder could reserve again
by itself, but an absent one could not, and after `--backup` that would undo what the admin asked for. Its holder is told that it has ended, and saves under it become conflicts. No sound fix was found.

**As a limit.** `limit_h42_*` shows that the survivors know the same whether a lost grant stood or was withdrawn unheard, so leaving it out is the safe answer.
