# H23: a disk that filled under a snapshot was never reported

**How it showed.** A replica with no room for the leader's state neither stopped nor said why, and was sent it several times a second.

**Cause.** A failed import was only an error in the answer to the leader.

**Fix.** Faults of the stream are told from faults of the disk, and the second stop the replica with their cause.

**Test.** `hub_faults::disks::a_replica_with_no_room_for_the_hubs_state_stops_and_says_why`.

**Cost.** None.
