# H31: after a restore, one returning reservation ended another

Rank 2. It came with the fix for [H11](H11-lost-reservations.md).

**Showed as** a reservation that ended early, when a folder had been moved out of its scope since the backup, and then reserved by a colleague. Its holder was told.

**Cause.** Reservations return before moves do. The hub took any overlap to show that the earlier one had ended.

**Fix.** The holder also sends the folders that its scope was under. While the hub has it elsewhere, and it overlaps another there, it waits.

If it returns first, or was in the backup, the hub notes that a move is to come, and the other one waits. If the other returns before its holder has spoken, it is set aside and not ended, so its holder takes it back after the move.

**Tests.** `restored_faults::reservations::h31_*`, in all four orders.

**Costs.** A list of ids in each question about a reservation. If the move never returns, one of the two waits until the other ends; workstations that saw it honour it meanwhile.
