# D113: readers behind a full switch pull some blocks twice

**Found by** `outages::r11_readers_behind_a_full_switch_*`, on a busy machine.

**Showed.** The uplink carried 1.03 copies on average. One run of about a hundred carried 1.138, against a limit of 1.10.

**Cause.** Healthy machines pass over a slowed keeper for five seconds, and pull what it is pulling. And a slowed machine blames up to four healthy peers, so the store sends it blocks instead of naming their holders.

**Fix.** None. A trial had a machine whose port was lately full tell the store of no doubts. Its worst of 60 runs was 1.067, but the mean was the same, which proved too little.

**Test.** That test, which is unchanged.
