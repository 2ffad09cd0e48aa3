# D39: a warm order can stop while its machine is off

**Found by.** A reading of the rule for stand-ins.

**Seen.** In an office of six, two users could see a project. One gave forty warm orders there, and that machine was killed. The other carried out
only some. Nobody carried out the rest, so their later versions would not play with the uplink down.

**Cause.** The three machines that rank first for an order stood in (`workstation/src/scopes/orders.rs`). The ranking takes in the whole office, but
only those whose user can see the project know of the order.

**Fix.** The whole office is put in one order for each warm order. Past the first three, a machine stands in unless one before it says that it knows
of the order (`swarm/src/duties.rs`). It is asked by a hash, which tells an outsider nothing.

**Not chosen.** Letting all stand in after a delay would have every machine of a large office check every order all night.

**Test.** `warming::an_order_goes_on_*`, which was expected to fail.

**Cost.** While an order's machine is off, each that knows of it asks one peer every ten seconds, or more where few may see the project.
