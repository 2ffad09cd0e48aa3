# D15: a store with a hung, failing or read-only bucket counted as well

**Seen.** Reads failed at once, or hung for ever, and saves stalled, with another store well.

**Cause.** Health was a read of one file in the page cache. A failure was final, and a folder's requests had no time limit.

**Fix.** Real requests decide (`store/src/bucket/flow.rs`). A store whose reads or writes fail or stall says that it is
impaired, and machines prefer any other; with no other it still serves what it can. A failure is repeated while they move,
and readers wait it out. When reads stall, the probe drops its cached page first. Every request has 30 s. Offers are refused
for a second after a failed write, and the store reports its trouble to the hub.

**Test.** `health::a_store_that_answers_its_probes_but_cannot_*` in the store's tests. Chaos turns the bucket read-only.

**Cost.** A hung read takes a second to notice, and a hung write five. Offices try a read-only store again every ten seconds
or so.
