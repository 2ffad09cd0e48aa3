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

## 10 Gbit/s

With 20 ms of round trip, the floor used only 0.67 to 0.90 of a 10 Gbit/s uplink. The guess was that the delay line
could not keep up. It was wrong: by the quarter second, iperf3 got 2.2, 8.0, 9.6, 9.6 and 9.6 Gbit/s. The loss was TCP's slow start,
about 0.25 s, which is nothing to 200 GB and a third of a gigabyte's time. So the floor's stream now runs for 30 round trips
before it is timed, and used 0.950, 0.943 and 0.950 of the link; headers allow 0.956. `cold_stream_seconds` is the
old figure. The drive gets no run-up, so every ratio over a delayed link is harsher than before.

All this is from a shared machine with a load of 50 to 70:

| | Gbit/s | Cores |
|---|---|---|
| The line, waking for each packet and copying it three times | 8.1 to 9.6 | 1.07, 1.07, 1.25 |
| In trains 0.15 ms apart, copied twice | 8.7 to 9.6 | 0.85, 1.04 |
| A 25 Gbit/s port, which was left alone (headers allow 23.9) | 18 to 23.6 | 0.82 to 0.94, charged to the sender |

Packets over 64 KiB would make the ports cheaper. They were not tried: a TUN device takes none, and a studio's cards would not have them on.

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
