# D8: processes of one computer counted as separate holders

**Seen.** A render committed on three mounts that shared a computer. Two lost machines lost it. Containers with addresses of
their own, and virtual machines, did the same.

**Cause.** Holders were counted by enrolment.

**Fix.** A member's `disk` in gossip stands for its whole computer (`office/src/host.rs`): the kernel's boot id, which containers
share. Of members with the same one, or the same address, only the heaviest is ranked. So placing, repair, hand-over, receipts and
`copies` count computers, and none counts the author's own.

Nothing tells a virtual machine what it runs on, but it can tell that it is one. So it keeps copies for its office, and
none of them counts for a receipt or for repair, until its operator names its `computer`.

**What failed.** The first fix took each network namespace for a computer, for the lab's sake. The lab now names them. Giving all
virtual machines one id was ruled out: an office of them would have had one keeper, and one on a workstation would still count twice.

**Test.** `members_of_one_computer_rank_as_one_*` in `office`, `unarchived_copies_*` in `swarm`, and
`stores::false_comfort::containers_of_one_computer_*`.

**Cost.** An office needs three other computers for LAN-first commits. One of virtual machines commits store-first until
they are named. No format changes.

**Limit.** A hypervisor that is set to hide itself passes for a computer, and so does a name that is wrong.
