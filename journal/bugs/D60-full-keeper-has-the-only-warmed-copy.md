# D60: `warm` can fail beside desks that are nearly full of pins (fixed in part)

**Found by.** The author of the fix for D59. The build before D55 does it too.

**Seen.** Two of five desks had 3 MiB unpinned, and the other caches were full of earlier orders that had ended. An order that would fit failed, with
a block "on no running machine". It says so, and nothing is lost.

**Cause.** A machine keeps its share of blocks however much of its cache is pinned. A second or third copy never displaces another block's last one, so the
full desk's copy is the only one, and the rest of its share evicts it. Fetching it again gave it to the same desk.

**Fix.** Each time that an order fetches a block again, that goes one further down the ranking. It does so if it lacks at most half of its blocks, then a quarter, and so on, eight times at most.

**Test.** `warming::d60_*`, which was seen to fail. It fills the office first, so it no longer takes tens of orders to show.

**Cost.** An order that does not fit can pull up to its own size again before it fails, where that was a quarter.

**Left** (`warming::known_bug_d60_*`). The first workload, 200 orders of 28 MiB in caches of 32 MiB, was run once on the fix. One order still failed, with four blocks
lacking, and that is not traced. Before, one usually failed within a few tens.
If most desks are so full, an order lacks over half, which looks like an office that is too small. Or none of a block's first three has room.
That would take weighing machines by their unpinned room, which moves slots whenever someone pins. It was not tried.
