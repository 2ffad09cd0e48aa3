# H79: after a restore, an unanswered save waited for its own effect

**Found by.** An independent check of the promises, once, in seed 12107 at `311d97b7`.

**Seen.** The hub was lost just after it had decided two workstations' batches, and before they had their answers. Four minutes after the restore, with every
node up, their saves were still held, and six other workstations showed files as "not back". The stores' absence had only made those batches long.

**Cause.** Such a save waits until the hub has its file as it was when the save was first sent. The workstation judged that by times, in what it had last heard of the
file. There were three ways never to be sure:

- A colleague's unanswered change had come back at a new time, and so "may be behind" whatever is compared with it.
- The workstation had restarted, and what it had heard was only in memory.
- The restored hub had held the save once. That made it pass for new work, which waits for all that was seen, its own effect too.

The run's disks, started again, stalled in the second way. The run itself had no restart after its restore, so by reading it met the first.
The rule dates from `ca840630`, so it is no recent regression. `resend-wait-seconds` ends each wait.

**Fix.** The workstation asks the hub whether that earlier state is back, as it already did for the last one. While anything is in doubt, a hold leaves a save as unanswered.
The run's disks then drained at once.

**What failed.** That fix missed a fourth way, which an independent tester found. What a save had met is written only with the next news. If a crash came first, and no store
answered after the restart, the save was not sent again, and nothing noted it afresh. It is now noted just before any news at its name, when the view is still as it was.

**Cost.** A save that was queued across a restart cannot be told from one that was sent. If a colleague's rival save is then seen and lost, theirs can become the conflict instead.

**Tests.** `restored_in_any_order::unanswered::h79_*`. The four that name a way were seen to fail. The seeded one checks that every wait ends in time.

**Left.** H80.
