# T16: `warm` succeeded though the office could not hold it

**Seen.** Warming 300 MiB into 144 MiB of caches said ready, with half of the blocks nowhere in the office.

**Cause.** Each block was forgotten once it had been ordered.

**Fix.** The holders are asked at the end, and the command fails if any block has no copy. The order is counted again while
it stands, so `status` follows later evictions and machines that go off. Nothing is pulled again for that, or two orders
would evict each other for ever. A keeper whose disk refuses a block gives way to the next in rank.

**Test.** `stores::false_comfort::warming_more_than_the_office_holds_*`.

**Cost.** The ids of a warm order's blocks stay in memory, and keepers are asked about them every 3 s to two minutes.

**Left.** Ready means at least one copy of every block. `copies` says how many have three.

## A cut's size, and `readdress`

**Found by** an independent test of release 1. A pinned cut reported the size of its whole clips, and now reports the ranges that it takes (`scopes/survey.rs`). `admin readdress` now also looks in a store's default folder.
Neither has a test in the repository. That `warm` says ready with one copy was not attempted again.

## Short of copies

**Fix.** `warm` and `status` now say how many blocks have fewer than three copies, or fewer than a smaller office has computers. The count follows later evictions and repairs, on the keepers' word unless that is too low (`scopes/watching.rs`).

**Rejected.** Failing the command. Three copies are promised only as room allows, and an office that warms its whole working set has room for one.

**Test.** `stores::false_comfort::t16_*`.

**Cost.** In an office that is short of room, the holders of up to 2,048 blocks are asked every three seconds, where only their keepers were.
