# F18: a gateway ignored its settings file

**Found by** an independent test of the gateway.

**Showed.** `wait-for-hub` in that file never reached people's mounts, so `close` returned with the save uncommitted.

**Cause.** Each person's mount read only the file in its own data folder.

**Fix.** The gateway's file counts beneath that, but for the cache and the weight.

**Test.** `gateway::f18_*`.
