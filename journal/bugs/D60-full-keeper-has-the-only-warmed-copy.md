# D60: `warm` can fail beside desks that are nearly full of pins

**Found by.** The author of the fix for D59. The build before D55 does it too.

**Seen.** Two of five desks had 3 MiB unpinned, and the other caches were full of earlier orders that had ended. An order that would fit failed, with
a block "on no running machine". It says so, and nothing is lost.

**Cause.** By reading: a machine keeps its share of blocks however much of its cache is pinned. A second or third copy never displaces another block's last one, so the
full desk's copy is the only one, and the rest of its share evicts it.

**Tried.** Since D59 the next in rank keeps a block that its keeper evicts at once. An order also fetches a few lost blocks again. Neither helps when many are evicted later.
Weighing machines by their unpinned room would move slots whenever someone pins, and was not tried.

**Fix.** Keepers already hear each machine's unpinned room. One with under half of the usual room for its weight is cramped, and a block's first copy goes to another.
The first attempt hung 4 runs of 12: when the cramped machine was passed over, the keeper gave up the new first copy as the surplus one, and made it again, for ever.

**Tests.** `a_machine_that_is_nearly_full_of_pins_*` is certain. `warming::it_does_once_the_other_caches_*` now makes 8 orders, not 200.

**Tried, and undone** (`20bf0fc9`). Each time that an order fetched a block again, that went one further down the ranking, for as long as what it lacked halved with each pass.
Failures fell from one order in a few tens to about one in 200, and an order that did not fit could pull twice its size. Its own test passed 26 times and then failed, with four
blocks lacking. Probably the part that is lacking does not always halve, so the passes stop early; that is not confirmed. The earlier code and test are back.
