# H30: a restore of the hub carried out commands that had failed

Rank 2. It came with the fix for [H4](H4-restores-and-resolves.md).

**Showed as** a file going back to an old version, or a reservation ending, with no notice. Its user had run `restore` or `release` as the link failed, perhaps weeks
earlier, had seen that nothing happened, and had left it so. It could commit inside a colleague's reservation.

**Cause.** A command is remembered when it is sent, in case only its answer is lost. Nothing ever found out which it was.

**Fix.** On reconnecting, the workstation asks the hub about each such command and takes it back in the same step, so that a slow copy does nothing. One that the hub
never had is forgotten. One that has had no answer passes no reservation.

**Tests.** `restored_faults::h30_*`.

**Left.** If the hub is lost before the workstation has asked, nobody knows, and the command is carried out if its file is unchanged and not reserved. The same holds if the hub
refused it and that answer was lost, or if the answer to the question was lost too.

**Costs.** One more operation after a link fails in mid-command.
