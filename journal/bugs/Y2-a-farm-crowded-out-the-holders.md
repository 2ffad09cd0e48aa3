# Y2: a farm in the office left unarchived blocks without lasting holders

**Found by** an independent test of release 1.

**Showed.** Beside twelve ephemeral nodes, every large save waited for the uplink. Beside sixteen, repairs went to the nodes, `rushes copies` counted those, and a committed file went with the farm.

**Cause.** Holders were chosen among a slot's best eight machines, and nodes fill those ranks.

**Fix.** For an unarchived block the ranking goes on until it has eight holders (`Roster::ranked_with_holders`). Placing, repairing, asking and archiving all use that. `copies` counts only holders for a block that anyone protects.

**Rejected.** Ranking nodes last would change every slot's keeper, and an office in mid-upgrade would have two. A second stored ranking would double the work of each join.

**Test.** `y2_*` among the directory's tests.

**Cost.** In an office with nodes, each look at an unarchived block scores every lasting machine once. An office without them pays nothing.
