# K2: after 30 seconds of an outage, waiting calls succeeded without the hub

**Found by** an independent test of release 1.

**Showed.** On a node with `--wait-for-hub`, `cp` exited 0 after 30 s without the hub or the store, and later saves at once. A node with `all` read old files. It did so after a pause of 35 s too, though it had never been offline.

**Cause.** That was the design: the node went on as any workstation does. And patience was counted by the clock, so a pause used it up.

**Fix.** Those calls give EIO, and a change stays queued. A look fails too if the hub refuses to say what it has committed. Patience grows by at most a second between two checks (`workstation/src/waiting.rs`).

**Test.** `waiting_for_hub::f2_k2_*` and `f3_*`, which had asserted the old successes, and `k2_a_pause_uses_up_no_patience`.

**Cost.** Tasks fail in an outage of over 30 s, and so do the clients of a gateway that has the flag. With only the bucket away a node with `all` still reads, unless the hub has restarted since.
