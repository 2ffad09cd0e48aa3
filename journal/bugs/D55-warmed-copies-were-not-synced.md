# D55: a power cut just after `warm` emptied the office

**Found by.** An independent tester of the core promises.

**Seen.** Three machines lost power three seconds after `warm` returned. They came back with empty caches, and fetched nothing. `status` said that the caches
might be too small. With the uplink down, every frame gave EIO.

**Cause.** Warmed copies were never synced, so they came back as empty files. A keeper took their names for copies, and so did not fetch.

**Fix.** For an order, each block's keeper hashes and syncs its own copy, and fetches one if it has none. The other two copies can still be torn, and are repaired from that one.

**Not chosen.** Fetching whatever an order lacks, whenever it lacks it. Orders that do not fit together would evict each other for ever.

**Test.** `warming::warmed_footage_outlasts_*`.

**Cost.** One sync for each warmed block, on one machine. `warm`, and a restart of the order's machine, read the footage once from the office's disks.
