# H30: a restore of the hub carried out commands that had failed

Rank 2. It came with the fix for [H4](H4-restores-and-resolves.md).

**Showed as** a file going back to an old version, or a reservation ending, with no notice. Its user had run `restore` or `release` as the link failed, perhaps weeks
earlier, had seen that nothing happened, and had left it so. It could commit inside a colleague's reservation.

**Cause.** A command is remembered when it is sent, in case only its answer is lost. Nothing ever found out which it was.

**Fix.** On reconnecting, the workstation asks the hub about each such command and takes it back in the same step, so that a slow copy does nothing. One that the hub
never had is forgotten. One that has had no answer passes no reservation.

If the hub is lost first, the command returns only if someone saw it take effect: its own workstation, or one that recalls its stamp or sends a change that followed it.
The hub notes each operation that is wanted so. Otherwise it is taken back after twice `resend-wait-seconds`. If it had run and nobody saw that, it has still failed for its user, as they were told.
The hub tells one that it carried out from one that was refused or taken back by its trace, so a lost answer to the question does no harm.

**Tests.** `restored_faults::commands::h30_*`.

**Costs.** One more operation after a link fails in mid-command. A command that only a colleague saw can return up to a minute after they do.
