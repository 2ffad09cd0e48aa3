# D8: three processes on one computer counted as three holders

**Seen.** A render committed on three mounts that shared a computer and a cache folder. Two lost machines lost it.

**Cause.** Holders were counted by enrolment.

**Fix.** A member's `disk` in gossip now stands for its whole computer: the boot id and the network namespace
(`office/src/host.rs`). Of members with the same one, or the same address, only the heaviest is ranked. So placing, repair,
hand-over, receipts and `copies` all count computers, and none counts the author's own. Receipts also count each cache's id
once, and a cache folder is locked (D30).

**Test.** `members_of_one_computer_rank_as_one_*` in `office`, and `unarchived_copies_are_counted_by_computer` in `swarm`.

**Cost.** An office needs three other computers for LAN-first commits. No format changes.

**Left.** Virtual machines, and containers with addresses of their own, cannot be told from computers. Give all but one
`--weight 0`.
