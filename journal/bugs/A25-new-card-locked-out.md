# A25: a new network card locked a workstation out

**Seen.** With a reservation in force, a computer whose only card had been replaced was taken for a copy. So was one whose two cards were
replaced months apart.

**Cause.** [A19](A19-cloned-data-folder.md)'s home needed a card in common with the first home that was ever recorded.

**Fix.** The hub records each change of parts. A home also has a hash of the serial numbers of the NVMe and SATA disks inside the
computer. With the very same disks it is the same home, whatever has become of the board and the cards (`ledger/src/model/home.rs`).

**Rejected.** Letting the board decide: only root can read its id, and clones of a virtual machine can share it.

**Tests.** `copies::a25_*` in the hub's service tests, and `occupant::tests::a25_*`. The disks are read from a mock of sysfs; no real one was tried.

**Left.** A virtual machine whose only card gets a new address says just what its clone would. So does a system whose `machine-id` has changed.
They wait for the reservation to end, or for `rushes admin break`, and lose nothing. Their own user may run it there, and a queued save is then kept as a side.
`shut_out::a25_*` follows that way back with a moved folder, which changes the same hash; it passed as the code was.
