# D56: with two stores, a desk that dropped large packets hung its colleagues' reads

**Found by.** An independent tester of the core promises.

**Seen.** One idle workstation received small packets and no large ones. A healthy colleague's cold read did not end until that machine was killed.

**Cause.** It was the keeper of some blocks. Each pull stalled its line, so it moved to the other store, while the first reconnected and answered pings.
A move cost no try, and one store always seemed well. Readers wait for a keeper for as long as it answers probes.

**Fix.** A request that has left three stalled stores fails, as in an outage. An upload first has its 30 s. A reader that has a store passes over a keeper that says it has none.

**Test.** `stores::a_keeper_that_gets_no_large_packets_*`.

**Cost.** Reads in that office still pause for seconds at a time, each time that the keeper is tried again.
