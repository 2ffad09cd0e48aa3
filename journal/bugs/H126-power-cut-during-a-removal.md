# H126: the hub waited for a replica that it had removed

**Found by** an independent test of the hub.

**Showed.** After a power cut just as a replica was revoked, the others waited for it, and refused to hear it.

**Cause.** The revocation reached the disk at once, and the change of voters only on a timer.

**Fix.** The leader notes the change of voters before it revokes.

**Test.** `h126_a_removal_is_on_the_leaders_disk_before_the_replica_can_be_revoked`.
