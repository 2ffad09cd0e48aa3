# A24: a restore took away access that a user had always had

**Seen.** An editor of `film` was given all projects, and the grant on `film` was tidied away. After a restore from before that they had no project at all.

**Cause.** [A6](A6-lost-revocations.md)'s register kept only the grants that the lost history listed by name.

**Fix.** For each project that either history names, the user keeps the lesser access (`ledger/src/apply/registers.rs`).

**Test.** `registers::a24_*` in the ledger's rules.

`rushes admin status` also showed a hub that was waiting for the bucket as "leading", and workstations blamed a store that was running.
Both now say that it waits for a store and its bucket: `shut_out::a6_an_overridden_*`.
