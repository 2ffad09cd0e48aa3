# E35: a stopped store leaves parts of blocks

**Found by** an independent test of the operator's tools.

**Showed.** After SIGTERM during an upload, `ID#N` files stay in a folder bucket through every round and purge.

**Cause.** Nothing looks for them.

**Open.** No fix has been tried, and it has no test.
