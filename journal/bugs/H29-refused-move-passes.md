# H29: after a restore, a move that a reservation had refused was carried out

Rank 2. It came with the fix for [H11](H11-lost-reservations.md).

**Showed as** a colleague's file arriving in a reserved folder, or leaving it, while the reservation was active.

**Cause.** A refused move is remembered, since it leads its author's later saves to the file. What is sent again passes the reservations from before the restore.

**Fix.** The workstation sends the reservation that refused it (`Resent::refused_by`), and the hub refuses it again, whether or not that is back.

**Test.** `restored_faults::h29_*`. The simulator's checker excused any batch that a workstation said it was sending again. It now keeps its own record
across restores, and excuses only what a lost history carried out.

**Costs.** One field in the hub's protocol.
