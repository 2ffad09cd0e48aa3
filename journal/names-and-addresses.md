# Names and addresses

## Silent DNS hung pinned files

With servers known by name and DNS gone with the uplink, `cat` of a pinned file hung for a minute. Nothing
in a read looks up a name. But tokio runs the system's resolver in the pool that also does disk work, a
lookup cannot be cancelled, and the store was redialled four times a second. The pool filled with lookups.
With only the first name server dead, a lookup took longer than an attempt to connect, so every answer came
to a caller that had gone and the machine never got online.

An asynchronous resolver library would cure the first fault and not the second, and would ignore
`nsswitch.conf`, through which studios use mDNS and directory services. So the system's resolver stays. Each
name has one lookup at a time, on its own thread, and its answer is kept for later callers and refreshed
behind them. A server that has moved costs one failed attempt.

The mount also waited for DNS at its start, to find which of its addresses faces the hub. It now starts
with the address that it last had.

## A new address

A machine worked out its address once. After DHCP moved it, it could reach everybody and nobody could answer
its gossip. It now asks the routing table every two seconds, which takes three system calls and sends
nothing; netlink would be sooner, and a second way for it to go wrong. A changed address is a rebirth, as
after being given up for dead: the new generation replaces the old record everywhere.

Chaos then showed the hub coming back 4.2 s after the store did. Calls to the replicas had begun from the old address, and each
held its replica's one place for the five seconds that a handshake may take. A shorter limit would bring back the storm of
handshakes in [finding-the-leader.md](finding-the-leader.md). So only the TCP attempt is repeated, each second, beside the first.

A `--listen` address that the machine does not have yet is still an error at the start. Binding it anyway
would turn a typing mistake into a machine that runs and is never heard.
