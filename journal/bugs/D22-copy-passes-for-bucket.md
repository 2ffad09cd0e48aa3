# D22: a copy of the bucket passed for the bucket

**Seen.** A store took last night's backup for the bucket. After `--new-bucket`, a sibling went on giving receipts from the
old one, and the hub took them.

**Cause.** A copy has the same id, and a receipt did not say which bucket it was about.

**Fix.** After storing blocks, a store leaves a stamp in the bucket and keeps its name (`store/src/bucket/stamps.rs`). It tells
its siblings and the hub. A bucket that lacks any of those stamps is refused until an operator accepts it. A store that has not
heard from the hub since it started serves reads, and vouches for nothing. The hub takes a stamp only from a store that names
the one before, so two copies cannot both go on (`ledger/src/apply/bucket.rs`).

`--new-bucket` gives the hub a new epoch. Receipts carry it, and the hub refuses any other, so a store that is cut off commits
nothing. A store asks the hub every second (`admin-cli/src/claiming.rs`).

**What failed.** A counter in one object: a late, hedged write would turn it back. Stamps on the stores alone: a new store that
heard no sibling had none to look for. Stamping on a sibling's news: a store over a copy could have the real bucket refused.

**Test.** `stores::lost_blocks::a_store_*` in the studio, `faults::an_older_copy_*` in the store's tests, and
`members::a_receipt_from_a_bucket_that_has_been_given_up_*` in the hub's.

**Cost.** While blocks are stored, up to two empty objects and one entry of the hub's log each second, for each store. Each check
of the id looks the stamps up. A store that starts while the hub is away takes no blocks until it is back. A bucket that is
restored to an earlier time needs `--new-bucket`.

**Limit.** A copy that is under a second behind its store's death can pass. It gives no false receipt, since each looks for every block (D2).
