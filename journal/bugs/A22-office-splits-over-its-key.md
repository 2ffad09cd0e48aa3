# A22: a revocation split an office that could not reach the hub

**Seen.** Three machines were off during a revocation, and started with the hub away. Two got the new gossip key from a neighbour, which
was then switched off. The third never got it, and gossiped only with the revoked machine. A machine that was upgraded from 87b3e4c with the hub away stayed alone too.

**Cause.** [A11](A11-false-rumour.md)'s fix passed on no key that a neighbour had given, and took none that it could not check against its own.
It asked only the 16 peers of its last roster, at their old addresses.

**Fix.** The key goes with the list of revoked machines, so whoever has it can pass it on (`hub-api/src/gossip.rs`). A machine also asks
those whose gossip it cannot open (`workstation/src/gossip_key.rs`). One that has never had a key from the hub takes the first that it is offered.

**Tests.** `shut_out::a22_*`.

**Cost.** A revoked machine can give a false key to one that has not met the hub since its upgrade and has not heard of that revocation.
That keeps it from its office until the hub is back. While the hub is away, a false datagram makes a machine try a TLS connection to its source, eight a second at most.
A neighbour's key is not saved, so a restart asks again.
