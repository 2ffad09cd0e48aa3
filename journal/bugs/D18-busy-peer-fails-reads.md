# D18: with the uplink cut, a busy peer failed reads

**Seen.** With the only holder running 50 ms in every 650, about half of all reads failed.

**Cause.** Each time that it woke, the holder said that it was back. The reader then closed its silent connection, with the
answers about to come, and forgot that the holder was a straggler. Its own probe died with that connection, so it also took
itself for isolated.

**Fix.** Only a return from a cut replaces the connection. A peer that left a request unanswered is asked again, on a new
connection if need be, until it has been silent for 1.8 s. A machine that has heard a peer during an outage waits as long
before it counts as isolated.

**Test.** `outages::late_and_offline::r5_*`. Chaos no longer excuses a holder that is starved, or behind a full switch.

**Cost.** With the uplink cut, the first read after a peer has died fails after 1.8 s, and not 1.2.
