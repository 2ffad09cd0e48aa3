# H127: a store exited when it met a replica of another release

**Found by** an independent test of backups, restores and upgrades.

**Showed.** One replica was upgraded a few seconds late, and the store ended as if it were revoked.

**Cause.** A refused protocol was the same error as a refused certificate.

**Fix.** It is an error of its own, which machines wait out like any outage.

**Test.** `h114_a_replica_that_will_not_say_how_it_is_does_not_count_as_gone`, whose store must outlive such a replica.
