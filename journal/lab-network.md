# The lab's network

The main figure is a ratio to one TCP stream on a shaped link, so the links have to be honest, cheap
in CPU, and good for 1,000 machines. The kernel at hand has `tbf`, `htb`, veth and TUN, and no netem.

## Routed, not bridged

A bridge is the usual way to join namespaces. It was ruled out by arithmetic, and not built: three
offices of 333 machines that all gossip need 332,000 neighbour entries, in a table that all namespaces
share and that holds 1,024 by default; and a bridge has 1,024 ports at most.

So each machine has a point-to-point cable to a router namespace. Both ends of every cable have one MAC
address and ARP is off, which leaves two neighbour entries a machine. It also made cuts simple: a
`blackhole` rule in the router drops forwarded packets and tells nobody. On loopback there is no router, and
a rule or an output filter would hand the sender an error, so those labs drop on input with nftables.

One surprise: `ip route add … onlink` fails with "Nexthop has invalid gateway" in a namespace that has
no address at all. Bringing `lo` up in the routers cures it.

## Shaping

`tbf` cuts an offloaded 64 KiB packet into 1,500-byte ones when its burst is smaller than the packet, so the
burst is at least 128 KiB. It is otherwise 0.5 ms: at 10 Gbit/s a 1 ms burst would let a whole block
through in no time. One stream, on a machine with a load average near 20:

| Link | Measured |
|---|---|
| 1 Gbit/s uplink | 955 Mbit/s (headers take the rest), no drops |
| 10 Gbit/s port | 9.3 Gbit/s |

## Delay

The delay line is a process between two TUN devices with segmentation offload on, so it handles one
packet where a cable would carry 45. It spent 3 CPU seconds on 1 GiB, including the receiver's TCP
stack, which runs inside its `write`. With `--rtt 80ms` a connection took 83 ms to open, 2.5 of them the
measuring script's.

The first stream over it reached only 292 Mbit/s, with nothing dropped. The cause was not the line but the
kernel's 4 MiB limit on a socket's send buffer. That would have made the floor three times too slow, and every
ratio against it three times too good. The floor's sockets now force 64 MiB buffers, and the benchmark
prints what share of the link the floor used. The nodes keep the kernel's defaults, as they would in a
studio.

## Knowing which processes are ours

`down` must work after `up` was killed halfway, and must never signal a stranger.

| Way | Fault |
|---|---|
| Recorded pids | Reused by strangers; missing if the crash came between the spawn and the record |
| Pids with start times | Still missing after that crash |
| A cgroup | Needs root, and loopback labs must not |
| Scanning command lines | Reading one can block on a process stuck in a frozen mount |
| Standard error is a file in the lab's `logs/` | Chosen: true before `exec`, and one `readlink` to check |

Only the last was built. Signals go through a pidfd opened before the check, so the pid cannot change hands in between.
