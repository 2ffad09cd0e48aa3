# D113: readers behind a full switch pull some blocks twice

**Found by** `outages::r11_readers_behind_a_full_switch_*`, on a busy machine.

**Showed.** The uplink carried 1.03 copies on average. One run of about a hundred carried 1.138, against a limit of 1.10.

**Cause.** Slowed and healthy machines pass each other over as keepers for five seconds, and for all that time told the store not to name each other. A trace of the store
showed that nearly every second pull was for such a doubt, and came after the congestion had ended.

**Fix.** A machine that is passed over is doubted only while it is silent, lagging, suspected or gone.

**Test.** `d113_*` in `swarm`, seen to fail without the fix. `r11_*` is unchanged. In 24 runs before, up to 4.5% of the blocks crossed twice, and in 32 after, up to 1.5%.

**Cost.** A machine that answers probes but can hardly send may be named, which delays that block until it is overdue.

**Left.** A block still crosses twice if its holder is too slow at that moment.
