# H31: after a restore, one returning reservation ended another

Rank 2. It came with the fix for [H11](H11-lost-reservations.md).

**Showed as** a reservation that ended early, when a folder had been moved out of its scope since the backup, and then reserved by a colleague. Its holder was told.

**Cause.** Reservations return before moves do. The hub took any overlap to show that the earlier one had ended.

**Fix.** The holder also sends the folders that its scope was under. While the hub has it elsewhere, and it overlaps another there, it waits.

**Test.** `restored_faults::h31_*`.

**Left.** If the moved scope returns first, and the other before the move does, the other is refused and its holder is told.

**Costs.** A list of ids in each question about a reservation.
