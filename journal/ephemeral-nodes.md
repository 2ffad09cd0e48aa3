# Nodes that can be thrown away

A farm starts hundreds of nodes a night. Each stayed listed for good, held old versions in every project and kept the console at "Degraded".
Revoking one withdrew the farm's token.

## Departing is not revoking

| Option | Verdict |
|---|---|
| Revoke a node when it stops or falls silent | Every machine keeps every revocation, and each changes the offices' gossip key. Five hundred a night would be 180,000 a year in every roster. A revoked node also forgets its keys, so one that was only frozen could not deliver its saves |
| Keep it among the members, with a flag | The hub goes through all members for each roster, each office's list and each round. Every such place would need the flag, and would slow with the years |
| **Move its row to a table that nothing goes through** | A lookup by id finds it, so it can be judged, revoked and taken back. Everything that lists members is right unchanged |

The price is that a departed node's data folder is still a key, until its certificate ends a year later or it is revoked. `admin machines --departed` lists them.

Only the leader hears reports, so it proposes the expiry, and counts silence from when it began to lead. A node comes back when it attaches, or when it reports on a connection
that stayed open while it was frozen. The existing check of spans could not be used as it was: it would have taken back a frozen node every minute.
Locks are left to lapse, since their holder counts on them for a whole lease.

## What the node must not count on

| It could have relied on | So |
|---|---|
| Its disk, after 30 s of an outage or for a temporary name | `close` waits for the verdict, temporary names too, and then gives EIO. The save stays queued |
| Three other machines of its office | It never commits on their word, and nobody commits on its word. A farm is scaled down all at once |
| Its holds, for the blocks that an edit or a copy inherits | It fetches those bytes into the draft before each snapshot, copies bytes and not references, and never frees a draft's disk |

The bytes are fetched at the snapshot, and not at the open, because many programs open a large file to write and never do. So appending to a large file costs its whole size.
What a crash leaves of a draft that was never closed can still refer to a stored version. No program was told that it was saved.

## A sidecar

The kernel gives process id 0 for every caller outside the mount's process namespace. Bases, and telling a kill from a `close`, both need the process,
so such writes are still refused ([O16](bugs/O16-mount-in-a-container.md)). The log and `status` now also name a pod's shared process namespace.

## A night

`scripts/checks/farm.py`: each node is in user, mount and process namespaces of its own, with a tmpfs for a disk. It joins, reads a plate of 1 MiB, saves a frame and stops, or is killed.
One run, of the test build, twelve at a time on a busy machine, with an expiry of 10 s:

| | |
|---|---|
| Nodes; killed; the night | 500; 129; 115 s |
| Listed at most; none listed after | 32; 8 s |
| From its start until it has read; saved; left: the median | 0.18; 0.27; 2.3 s |
| The same, at worst | 0.46; 0.56; 20 s |

The console was healthy at every look, and every frame whose `close` had succeeded was whole. The slow stops are not traced.
