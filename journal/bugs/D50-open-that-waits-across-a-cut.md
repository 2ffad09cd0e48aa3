# D50: a player whose open waited across a cut did not wait out the outage (open)

**Seen.** Once, in the outside check of `f9381f7` (seed 9104). A mount had restarted. A player's open began 0.3 s before its uplink was cut, and
took 2.2 s. It played eight frames, and its next read gave EIO at once, 2.5 s into the outage. Its own cable was in.

**Found by.** The independent check of the promises (P52).

**Cause.** By reading, not confirmed: `reader/src/outage.rs` counts reads as streaming, and not the time spent in an open. So the player was taken for one
that began after the cut.

**Left.** No fix was tried, and no test shows it. Nothing was lost, and no wrong byte was read.
