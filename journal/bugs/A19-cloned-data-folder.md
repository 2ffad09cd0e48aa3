# A19: a cloned data folder ran as the same machine

**Seen.** Two render nodes made from one disk image both held one lock and one reservation, and replaced each other's saves with no notice.

**Cause.** The certificate was a workstation's only identity.

**Fix.** A running workstation names its *occupant*, a hash of the boot and of the data folder's device and inode, when it attaches and when it
submits. The leader serves one occupant of each machine, and followers ask it (`hub/src/replica/occupancy.rs`). A restart is the same occupant. Another
takes over once the last has closed its connection, or been silent for 3 s, so a reboot or a disk that was put back needs nobody's help. It is
turned away once the last has been heard after it came. From then on it needs 20 s of silence, a lock's lease, so that no election or short outage
hands it the other's locks.

**Test.** `copies::a19_*` in the hub's service tests, and the unit tests beside the rule.

**Tried.** On paper, holding back every first pulse until the leader had ruled: in a failover that would take the whole studio offline.

**Left.** Copies that take turns are one machine, as a disk that was put back is. One that starts while the other is cut off has its locks and
reservations, and the other is turned away when it returns.

**Cost.** A submission through a follower takes one more round trip to the leader. Nothing is stored.
