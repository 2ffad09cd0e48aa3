# H9: old replicas went on confirming saves after an override

**How it showed.** Two replicas that were only frozen came back after `override --alone`. They were a majority of their own, and desks that stayed on
them had saves and reservations confirmed that the studio never saw.

**Cause.** The new generation refused the old one, but nothing told the old one so. Generations were random numbers, with no order.

**Fix.** Generations have a rank. A hub seals its generation and voters into a *standing*, which every machine keeps in its roster and shows when it
attaches, also to a replica that it knows to be revoked. Replicas ask the stores, and replicas that do not answer them, every second. One that sees a
later rank syncs that to its log's header, and never serves or votes again. Only a hub can seal a standing, so a workstation cannot stop a hub.

**Test.** `hub_faults::outdated::replicas_that_were_overridden_stop_serving_once_a_store_tells_them`.

**Cost.** A handshake a second from each replica to each store. Generations begun by earlier releases all have rank zero.

**Later.** A retired replica keeps the sealing key. Overridden and started, it outranked the working hub, which then stopped for good. A standing
that names a revoked voter is now ignored (`a_revoked_replica_that_is_overridden_does_not_stop_the_hub`). So after two rival overrides, the
first one's replica is not told of the second's; the machines that follow the second refuse it.

**Narrowed.** A replica that had just started or thawed confirmed while it was still asking. It now answers nothing unless a round of asking that began in the last 3.5 s, by either clock, has ended,
and checks that again after each commit (`hub_faults::outdated::h9_*`). That costs up to two seconds after a start or a stall, if a store is silent.

A store that took over a second to answer counted as silent, which is likeliest just after a stall. A replica that has stalled now waits up to ten seconds for one store
(`h9_*_waits_for_a_slow_store`). If every store is silent, it serves that much later. After a start it still waits only one second.

**Left.** A replica that reaches no machine that knows better still confirms (`known_bug_h9_h10_*`). Its workstations send those changes again, but a scope can be reserved on both sides.

**Why no fix exists.** Take two runs. In one, a majority of the replicas and some workstations are cut off from the stores and from everyone else, and nothing else happens. In the other, an admin
beyond the cut also restores or overrides the hub. No message crosses the cut, so those replicas see the same in both, and act alike.
In the first they must commit: a majority does so with no store (P57, P58). In the second the new hub must commit too, since it cannot tell replicas that are cut off from
replicas that are destroyed (P85, B1). So both commit. Each way out gives up one of the two:

| Rule | Gives up |
|---|---|
| Commit only on a lease from a store | Every commit while the stores or their uplink are down |
| Commit only while most workstations are attached | Every commit at night |
| A new generation first hears from a majority of the old voters | Recovery, in just the case that needs it |
| A new generation waits for a while | Nothing, and gains nothing: the old replicas hold no lease that could run out |

Only the admin can know which run it is, which is what `--others-are-gone` asks. A longer wait for a silent store moves the line and closes nothing.

**Rejected.** Having a restored hub tell the old replicas or the stores by itself: a restore that is only a drill would then stop the real hub.

**Reviewed** by someone who did not write the argument. It holds. The two runs look alike to the old replicas, and the promises require a commit in each.
One way round was looked for: having workstations, not replicas, refuse a hub that no store vouches for. Those beyond the cut see the same in both runs too, so that is the table's first row again.
Fencing through the bucket is too, since replicas reach it only through a store.

**Since [the log is in the bucket](../one-way-to-recover.md).** An outdated replica can confirm nothing, since the next number in the bucket's log is taken. It can still serve old listings until it reaches a store. Tests: `hub_faults::outdated`.

**Why that is left.** The argument above now applies to reads and locks. They must go on while the bucket is away, and a replica that reaches no store cannot tell that from having been replaced.
Saves under such a lock are still judged by their bases.
Stopping locks after 30 s without a store would close it, and give every outage of the bucket the fault of [H99](H99-lock-files-without-the-bucket.md) or no locks at all.

**Since then,** a replica that was stopped or frozen [answers nothing until the bucket has vouched for it](H10-first-day-disk-starts-a-second-hub.md). Only a majority that ran all along, cut off from every store, is left.

## An old replica that reaches no store, and a spent invitation

**Found by** an independent test of release 1.

**Fix.** A recovered hub calls the address of every revoked replica every two seconds, and shows it the later generation. Those calls are apart from the round that a start waits for, as most go to dead machines.

A replica that is in doubt honours only the stores' invitations that it has made during that same doubt. An old disk had admitted a second store on a token for one.

**Cost.** An administrator makes the invitation again if the hub has restarted while the bucket is away.

**Left.** An old hub that neither a store nor the new hub can reach. It cannot tell that from an absent bucket, and a lease on the bucket's word would make every lock a local one in each outage.

**Test.** `true_end::h9_*`.
