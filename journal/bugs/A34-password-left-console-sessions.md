# A34: `gateway password` left console sessions

**Found by** an independent test of the gateway.

**Showed.** A browser that had signed in under the old password still listed projects.

**Cause.** Only Samba's sessions were ended.

**Fix.** The hub counts each machine's sign-outs. A code carries the count, and its session ends when that rises. The command fails if the hub cannot be told.

**Test.** `a34_*` in `studio/console/people.rs`.
