# O149: turns under the flock command conflicted

**Found by** an independent test of saves.

**Showed.** `flock f sh -c 'echo > f'` conflicted at a machine's second turn.

**Cause.** An open to read is a first look, since the page cache may hide its reads. That made its user a reader, who may not take turns.

**Fix.** Where every read would be seen, the open is recorded as only an open. It still sets a base, but does not bar turns. Any read ends that, as does a close while the file has cached pages.

**Test.** `needless::o149_*`.
