# A leader near the bucket

## The problem

Three replicas were 80, 120 and 150 ms apart, with the store beside the first. After restarts the third led, and stayed. A lock file took 0.51 s
against 0.17, since a leader [gave way](health-is-progress.md#the-leader) only if it was ill.

## The rule

A commit waits for a majority and then for the bucket. Every replica already pings the others, and asks the store how full it is, twice a second.
It now times those calls, and offers the sum of the two trips in its answer to a ping. That adds no request.

| Option | |
|---|---|
| An administrator names the preferred leader | Not built. It is wrong by default, and after a store moves |
| The trip to the store alone | Not built. A replica that is alone beside the store saves nothing: its majority is as far away as the others' store |
| TCP's least round trip | Not enough. The kernel keeps it for five minutes, so a route that has become longer would pass for short. It is a floor, with the bucket's own time |
| Timing the segments | Not built. Only the leader writes any |

Leading makes a replica busy, so a plain comparison would pass the lead round for ever. Four things prevent that:

- The leader sets the quickest of its last ten trips against the others' medians.
- The gain must be 20 ms, and a quarter of the commit.
- It must last for 20 s without a break.
- A replica that has given way makes no offer for ten minutes.

## Measured

One run in those three cities, with a debug build on a busy machine. The far replica led for 25 s and handed straight to the near one.
A lock file then took 0.12 s, as it had before the restarts.

The run before it never got the far replica to lead, in 14 restarts. Its logs were not kept. The likely cause is that a leader which stops chose among
equal successors by their ids, so two replicas could pass the lead between them for ever. It now draws lots.

## A busy leader passed for a far one

In [the whole morning](the-whole-morning.md), with all three replicas in one site and two cores each, the lead went round all three in fifteen minutes.
Each move made 1,100 workstations reconnect. The four guards had only limited the rate: the trips were timed in the process, so a leader that stayed busy for 20 s
found every one of them long, while the other two timed a quick trip to each other.

The trip to the store is now the kernel's smoothed one, which a busy process does not lengthen and which follows a change of route within seconds.
A rival must be 20 ms better on that alone, as well as on the sum. `a_leader_that_is_only_busy_stays` has the case. It has not been run again at full size.

## Limits

Where the workstations are is not counted. An office beside a far leader loses its quick `flock` and cold listings, and gains on everything that waits for the bucket.
