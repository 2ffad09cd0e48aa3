# H32: a lone replica that went back unknowingly dropped a reservation in silence

**Showed as** a holder whose reservation was gone with no notice, after the only replica's disk was put back and started with no override.
With real processes a colleague's lost save was also held by the reservation that had come after it, and `sync` never ended. A used invitation worked again.

**Cause.** Only a restore or an override ran `BeginRecovery`. Without it the counter gave numbers out again, and the hub took no claim of lost history.

**Fix.** Every reservation's number comes from the time. Each pulse also carries a sealed *milestone*: a position and its time. Machines keep the last, and show it when they attach.
One that the hub lacks proves the loss, and the hub begins a recovery (`NoteLoss`) before it serves that machine. This also covers `override --lost` on old disks.

**Rejected.** Believing any unknown position: an altered workstation could then pass reservations at will. Treating every start of a lone replica as a loss: that withdraws every invitation.

**Tests.** `restored_faults::reservations::h32_*`, `backup::returning::h32_*`, `hub_faults::recovering::the_only_replicas_disk_went_back_and_nobody_knew`.

A loss of less than one pulse went unproved, and failed the second test once. Each grant of a reservation now sends a pulse at once.

Machines save a milestone every ten seconds, so a shorter loss went unproved if all of them had restarted too, and a returning reservation held a returning save.
A sealed verdict or grant that the hub has no record of now proves the loss as well (`replica/losses.rs`, `h32_what_comes_back_*`). Saving every milestone was rejected: it only shortens the gap.

**Left.** Until a machine shows some proof, the replica is one that has met nobody who knows better: see [H9](H9-old-replicas-go-on-serving.md).

**Costs.** Reservation numbers have 16 digits. Every node writes its roster up to once in ten seconds while the hub commits.
