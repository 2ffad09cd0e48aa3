# H80: after a restore, an unanswered change can wait with everyone back

**Found by.** The author of the fix for H79, by seeds in which two of three workstations usually have a batch with no answer.

**Seen.** Something still waited in 22 of 800 seeds. Before that fix it was 7 in 100. In the 300 seeds that were run on, every wait for a lost change ended with `resend-wait-seconds`.

**Cause.** A change with no answer has no trace of what it followed, so its workstation guesses from what it had seen. Among the seeds that were read:

- It made a new file under its author's reservation, which followed the name. It waits for the reservation, which cannot be granted again without the file.
- The hub has had another file at its name, and that file's return follows this change.
- A reservation that a colleague took after it is back first, and holds it until that ends. What followed it waits meanwhile.

**Tried.** Asking the hub about each earlier state, and keeping a held change as unanswered, are H79's fix, and do not reach these. Nothing more was tried in code.
The first would be a conflict if it went sooner. For the others, the order was known only to the lost hub, and a guess could put two saves the wrong way round.

**Test.** `restored_in_any_order::unanswered::known_bug_h80_*`.

**Closed.** Its code went, with its tests, when [salvage replaced resending](../salvage.md).
