# H5: changes were sent again out of order

**Showed as** a file with another file's content, or a rename that vanished, after `hub restore`, with no conflict or notice.

**Cause.** Each workstation sent its own changes again at once. Nothing recorded what a change had come after on other machines.

**Fix.** Each name has a mark, the last operation there (`ledger/src/apply/order.rs`). A verdict carries a trace: the marks that the
operation met, and its time. The author sends that back, and the hub holds the operation until those have verdicts, then judges it at its old
time. New work waits on its workstation for the lost changes that it was built on (`drive/src/recovery/gate.rs`). After `resend-wait-seconds`
a change goes anyway and is named to its author, as is the late one that it overtook.

**Tests.** `restored::h5_*`; `restored_in_any_order` (seeded; three users, every order); `backup::returning::h5_*`.

**Rejected.** One total order: a single absent laptop would stop every other file for ten minutes.
At first, an operation whose answer was lost with the hub waited for its own effect; the simulator found that.

It did so again after a restart, since what it had first met was kept only in memory. That is now written together with any news that could be its effect
(`restored_faults::h5_a_save_whose_answer_*`), which costs two rows when the feed overtakes an answer, and no sync.

**Left.** Changes made through a hub's own folder are in no workstation's memory, and are lost; the audit log says where history was cut.

**Costs.** Two more rows at the hub for each new file, a stamp in each entry, and a trace in each answer.

**Found later, by the audit.** Sending again could stop for good. A marker waited for every change that was remembered before it, and one of those can have followed it
at the hub, when two answers overtake each other. A marker now waits only for what the hub decided first (`restored_faults::h5_*`).

**Found afterwards.** A marker whose answer had been lost went ahead of the lost frames beside it. It now waits for those that were
made before it (`own_view::restored::a_marker_*`).
