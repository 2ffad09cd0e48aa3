# H114: a restore buried a working hub of another release

**Found by** an independent test of backups, restores and upgrades.

**Showed.** The restore was not refused, and all that the old hub committed afterwards was left to salvage.

**Cause.** Any failure to ask a replica counted as its being gone, even a refused protocol.

**Fix.** A replica that answers counts as working, unless it says that it has no leader or is waiting. Silence is believed after 5 s.

**Test.** `h114_a_replica_that_will_not_say_how_it_is_does_not_count_as_gone`.
