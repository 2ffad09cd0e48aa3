# D64: behind a long queue, a neighbour's upload passed for an outage

**Found by** a test of slow links, and again by `w62_so_does_one_whose_saves_are_slow_to_commit`, which failed now and then.

**Showed.** One workstation uploaded over 1 to 4 Mbit/s, through a router that queues 1 MiB. Its neighbour counted as offline, so cold reads gave EIO and a lock
that a colleague held was given locally. It is no regression: with the program of e083d0a1, the W62 test failed in 3 runs of 32.

**Cause.** TCP fills whatever a router will hold, here 2 to 8 seconds' worth. The uploader knew of that queue, and allowed for it. To its neighbour, two silent seconds are a cut.

**Fix.** Once a connection's round trip is 100 ms above its least, it gives the kernel only what the path delivered in the last 700 ms and a round trip (`wire/src/restraint.rs`).
Waiting longer was rejected, because an offline read must fail at once.

**Test.** The W62 test, unchanged, passed 112 runs of 112, sixteen at a time. `d64_*` in `studio/half_broken/links.rs` was seen to fail without the fix. `d64_*` in `restraint.rs` checks the rule.

**Cost.** Where another program keeps a queue of over 700 ms, each connection gives way, down to 16 KiB a round trip. A busy connection asks the kernel for its figures every 10 ms.

**Left.** Another program's upload can still fill the queue. So can many connections at once, each with its 16 KiB: sixteen at 1 Mbit/s.
