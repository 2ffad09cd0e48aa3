# D50: a player whose open waited across a cut did not wait out the outage

**Seen.** Once, in the outside check of `f9381f7` (seed 9104). A mount had restarted. A player's open began 0.3 s before its uplink was cut, and
took 2.2 s. It played eight frames, and its next read gave EIO at once, 2.5 s into the outage. Its own cable was in.

**Found by.** The independent check of the promises (P52).

**Cause.** After a start, a folder is checked with the hub at its first use, so the lookup waited until the hub was given up. Only reads counted as playing,
and a slow read only from a second after it began. So the player was taken for one that began after the cut.

**Fix.** A thread's slow lookups and open count as playing, once a read of that file has been answered. So does the whole of a slow read.

**Test.** `outages::late_and_offline::r11_a_player_that_was_waiting_*`.

**Cost.** A program that starts in the second before a cut is noticed, and gets its first bytes, waits like a player. That was already so if it got them at once.
