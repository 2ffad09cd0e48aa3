# F18: a gateway ignores its settings file

**Seen.** An independent test of the gateway set `wait-for-hub` there. It never reached people's mounts, so `close` returned with the save uncommitted.

**Open.** It has no fix and no test yet.
