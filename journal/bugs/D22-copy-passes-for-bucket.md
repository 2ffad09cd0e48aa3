# D22: a copy of the bucket passed for the bucket

**Seen.** Found by reading. A store took last night's backup for the bucket. After `--new-bucket`, a sibling went on giving
receipts from the old one.

**Cause.** A copy has the same id, and a store asked the hub about its bucket only as it started.

**Fix.** After storing blocks, a store leaves a stamp in the bucket and keeps its name (`store/src/bucket/stamps.rs`). A
bucket that lacks its stamp, or a sibling's, is refused until an operator accepts it. A counter in one object was ruled out:
a late, hedged write would turn it back. A store claims its bucket again whenever it meets a store over another, and every
minute, and stops if the hub refuses.

**Test.** `stores::lost_blocks::a_store_refuses_an_older_copy_*` and `a_store_over_a_copy_*`; `faults::an_older_copy_*` in
the store's tests.

**Cost.** Up to one empty object a second while blocks are stored, a lookup for each stamp with each check of the id, and
one entry a minute in the hub's log for each store. A bucket restored to an earlier time needs `--new-bucket`.

**Left.** A new store that hears no sibling has no stamp to look for. A sibling that hears no other store learns of
`--new-bucket` within a minute.

**Later.** A store that had only stood by had no stamp after a restart, so it took the backup for the bucket. It now keeps
a sibling's latest, once it has found that in its own bucket. Stamping on a sibling's news was ruled out: a store over a
copy could then have the real bucket refused. Also, an accepted copy was refused again at the next start, unless a block
had been stored. Tests: `a_store_that_has_only_stood_by_*` and `an_older_copy_that_has_been_accepted_*`. What is left needs
the hub to keep stamps, and is `known_bug_D22_*`.
The test that counts a small change's requests left out checks of the id, and now leaves out their lookups of the stamp too.
