# D39: a warm order can stop while its machine is off (open)

**Seen.** In an office of six, two users could see a project. One gave forty warm orders there, and that machine was killed. The other carried out
only some. Nobody carried out the rest, so their later versions would not play with the uplink down.

**Cause.** The three machines that rank first for an order stand in (`workstation/src/scopes/orders.rs`). The ranking takes in the whole office, but
only those whose user can see the project know of the order.

**Test.** `warming::known_bug_d39_*`.

**Left.** No fix was tried. Every machine that knows of the order could stand in, after a delay that grows with its rank. Until then, leave the
machine on that gave the order.
